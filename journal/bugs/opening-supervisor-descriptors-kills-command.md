# Opening the supervisor's descriptors kills the command

## Found by

An independent test, by a model, of [the kill with one system call](../lock-kill-switch.md).

## Symptom

`tail -f /proc/SUPERVISOR/fd/*` killed the command in 2 of 2 runs, with status 137 and no message. 0.4.0 is not affected.

## Cause

Closing any reader of the two pipes triggers the kill, whichever process has opened it.

## Fix

Open, and not attempted. A supervisor that is not dumpable would deny the open to unprivileged users, but not to root.

## Test

None.
