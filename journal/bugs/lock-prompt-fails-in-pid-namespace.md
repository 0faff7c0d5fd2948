# In a PID namespace, a prompt under `lock` reads nothing or hangs

## Found by

An independent test of the clients, by a model.

## Symptom

In a terminal, `unshare --pid --fork --mount-proc epochkv lock k -- sh -c 'read answer'` reads nothing, or stops. It works without `lock`.

## Cause

The leader of the job's process group is outside the namespace, so `getpgrp` returns 0. Passed to `setpgid`, that creates a new background group.

## Still open

No fix was tried. A process can only inherit a group that has no ID in its namespace, and the supervisor must leave the job's group
before it starts the command, so that job control cannot stop it. If `lock` passed the terminal to the command's group, it could not take it back.

## Test

`TestLockInAPIDNamespaceSharesTerminalWithItsJob` is an expected failure. It is skipped where it cannot create the namespaces.

## Outcome

Fixed. The supervisor inherits the job's group and passes it to [a starter](../lock-containment.md), which executes the command
only after the supervisor has left. The test passes without its mark.
