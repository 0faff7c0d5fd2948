# The command of `lock` outlived its lease if the supervisor was stopped or killed too

## Found by

The project's review of `lock`.

## Symptom

If `lock` and `lock-supervisor` were both stopped, the command ran on beside the next holder. If both are killed, its descendants do. So does a process of another user.

## Cause

Each of the two processes covers only for the other.

## Fix

A kernel timer sends SIGCONT to the supervisor 100 times in each TTL, so a stop does not last.

When both are killed, only the kernel can act. Every 100 ms the supervisor lists its descendants, and makes each the owner of a socket pair
with `O_ASYNC` and `F_SETSIG` set to SIGKILL. The supervisor's exit closes one socket, and the other then kills its owner.

Two cases stay open: a descendant that the last search has not found, or that is beyond the first 1,024, and a process of another user,
which no unprivileged process may signal.

## Test

`TestLockKillsDescendantsAlthoughItAndItsSupervisorAreStopped`, `TestEstablishedDescendantsEndIfLockAndItsSupervisorAreKilled`.
`TestDescendantsEndIfLockAndItsSupervisorAreKilled` kills both right after a fork, and is an expected failure.

## Cost

The supervisor wakes 100 times in each TTL. Its searches take at most a fiftieth of a core, and it has two sockets for each descendant.

## What failed

These were rejected by argument. The parent-death signal reaches only the command. A PID namespace needs a user namespace, and that disables
setuid programs. So does a seccomp filter that reports forks, and `PTRACE_O_EXITKILL`, which also excludes debuggers. A cgroup needs delegation, and a
process that writes `cgroup.kill`. A process group as the sockets' owner would include the calling script.

## Outcome

Both open cases are fixed: [the kernel now kills the descendants](../lock-containment.md), through the two mechanisms that were rejected
above. Their price is the setuid programs of an unprivileged `lock`, which gain no privilege. The search and the socket pairs are deleted.
`TestDescendantsEndIfLockAndItsSupervisorAreKilled` passes, and `TestDescendantThatLockMayNotSignalEndsBeforeNextHolder` covers another user.

Tracing changed commands, so [the socket pairs have returned](../lock-without-tracing.md), with a filter that reports new processes. That entry lists what survives now.
They also cover a process with `CLONE_UNTRACED` from the next scan on: `TestKernelKillsADescendantThatWasCreatedUntraced`.
