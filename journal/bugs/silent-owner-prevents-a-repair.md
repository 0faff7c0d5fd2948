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

`TestSilentOwnerIsReplacedOnlyIfARepairCanFollow`, `TestSilenceOfTheOwnerDoesNotPostponeARepair`, `TestSilentOwnerStaysBesideAWorkingReplica`

## Cost

One failover. It waits for the repair delay even after `--lost`.
If a replica that the owner's last report missed returns and fails again during the silence, the delay does not restart.

## What failed

The first version counted only a replica that was cut from both others. As another independent test showed, it never repaired
a stalled disk, and each short silence restarted the repair delay of a stalled or cut replica.
