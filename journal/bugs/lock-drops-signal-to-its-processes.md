# A signal to each process of `lock` never reached the command

## Found by

An independent test, by a model.

## Symptom

SIGTERM to the PIDs that `pidof` prints for the binary left 15 of 15 commands running.

## Cause

`lock` took a signal that its monitor had received too for one of the whole group, and skipped that group.

## Fix

The supervisor is outside the group. If it has received the signal as well, in either order, the sender has named each process, and the supervisor sends it to the group.
It cannot tell whether the sender has also named the command, as systemd does. That command gets the signal twice, which we prefer to none.

## Test

`TestSignalToEachProcessOfLockReachesTheCommand`.
