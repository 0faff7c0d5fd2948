# A failover selected a replica that was known to differ

## Found by

An independent test of clients' histories, by a model.

## Symptom

A bit flipped in one append. `status` reported the replica, and it still became the owner and gave wrong answers.

## Cause

The choice of a successor ignored hash mismatches.

## Fix

A replica that alone differs from the owner is the last candidate with a copy. It is selected only if no other member can take over.

## Test

`TestFailoverAvoidsTheReplicaThatDiffers`.
Below cluster version 3, a restart of that replica erases the mismatch: `TestFailoverAvoidsARestartedDivergedReplicaBelowClusterVersion3` is an expected failure.

## Cost

None.
