# A node that was cut off from the controller never left a restore's lease delay

## Found by

An independent test of backup and restore, by a model.

## Symptom

Its partitions rejected every grant until the cut ended.

## Cause

Only the controller's messages carried the phase, and a silent node keeps its partitions.

## Fix

While a restore is incomplete and the controller is silent, a node asks its peers for the phase each second.

## Test

`TestNodeLearnsTheRestorePhaseFromAPeer`.

## Cost

Two new fields of `Envelope`, which earlier releases ignore.
