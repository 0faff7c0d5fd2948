# A stalled mount could block every new process under `lock`

## Found by

An independent test, by a model, of [the containment without tracing](../lock-without-tracing.md).

## Symptom

None was observed; it is a lead from reading the code. If the FUSE or NFS server of one program stalled, no descendant could start a process or a thread.

## Cause

The check for a lost setuid bit called `stat` on each new program, in the only loop that answers the filter or resumes tracees.

## Fix

It calls `statx` with `AT_STATX_DONT_SYNC`, which returns the attributes that the exec has just cached.

## Test

`TestLockWarnsThatASetuidProgramHasNoPrivilege` covers the new call. No test has a stalled mount.
