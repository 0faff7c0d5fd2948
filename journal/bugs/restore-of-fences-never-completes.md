# A restore of fences at cluster version 1 advised a repetition that cannot succeed

## Found by

An independent test of the operator's tools, by a model.

## Symptom

Against servers of 0.1.0, `restore` exited with 5 and "continues if repeated".

## Cause

It noticed only when it wrote a fence that the cluster rejects them.

## Fix

It compares the cluster version with the backup first, writes nothing, and exits with 1.

## Test

`TestOnlyABackupWithAFenceNeedsClusterVersion2`.

## Cost

None.
