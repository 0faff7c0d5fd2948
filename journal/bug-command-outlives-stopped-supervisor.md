# The command of `lock` outlived its lease if the supervisor was stopped or killed too

## Found by

The project's review of `lock`.

## Symptom

If `lock` and `lock-supervisor` were both stopped, the command ran on beside the next holder. If both are killed, its descendants do. So does a process of another user.

## Cause

Each of the two processes covers only for the other.

## Fix

A kernel timer sends SIGCONT to the supervisor 100 times in each TTL, so a stop does not last.

The other two cases stay open. Without privileges no process may signal another user's. When both are killed, only the kernel can act. Its parent-death signal reaches only the command, a PID namespace needs a user namespace that disables setuid programs, and a cgroup needs delegation and a process that writes `cgroup.kill`. `F_SETSIG` on a pipe can kill a process group when the supervisor dies, but that group holds the calling script, and misses descendants that have left it.

## Test

`TestLockKillsDescendantsAlthoughItAndItsSupervisorAreStopped`. `TestDescendantsEndIfLockAndItsSupervisorAreKilled` is an expected failure.

## Cost

The supervisor wakes 100 times in each TTL.
