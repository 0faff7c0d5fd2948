# A snapshot of a later format was rejected only after the log had changed

## Found by

An independent test of recovery, by a model.

## Symptom

The node exited with 6, but had truncated one segment and added another.

## Cause

The log was recovered while the snapshots were loading.

## Fix

The snapshots' headers are checked first.

## Test

`TestNewerSnapshotIsRejectedBeforeAnyFileChanges`.

## Cost

None.
