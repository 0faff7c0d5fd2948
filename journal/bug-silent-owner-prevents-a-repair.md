# A lost copy was never rebuilt while its owner was cut from the controller

## Found by

An independent test of the core, by a model.

## Symptom

The partition kept two copies, although spare nodes existed.

## Cause

A repair needs the owner's report, and a silent owner kept its partitions.

## Fix

Once the repair is due and a spare node exists, the partition fails over to the replica that reports.

## Test

`TestSilentOwnerIsReplacedOnlyIfARepairCanFollow`

## Cost

One failover. It waits for the repair delay even after `--lost`.
