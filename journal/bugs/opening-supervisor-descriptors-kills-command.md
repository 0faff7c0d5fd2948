# Opening the supervisor's descriptors kills the command

## Found by

An independent test, by a model, of [the kill with one system call](../lock-kill-switch.md).

## Symptom

`tail -f /proc/SUPERVISOR/fd/*` killed the command in 2 of 2 runs, with status 137 and no message. 0.4.0 is not affected.

## Cause

Closing any reader of the two pipes triggers the kill, whichever process has opened it.

## Fix

Partial. `/proc/PID/fd` shows the table of the main thread. That thread now takes its own copy of the table before the pipes exist, so they appear only under the other threads, in `/proc/PID/task/TID/fd`.

The rest stays open, because `/proc` shows every table:

- With a writer, the close of a reader would signal nobody. But the supervisor's exit would then have to close that writer before any reader, and its tables are closed by different threads in no defined order.
- A supervisor that is not dumpable, or pipes with mode 0, would not keep out root.
- A socket cannot be opened through `/proc`, but it has only one owner. That was [the slow design](../lock-kill-switch.md).

## Test

`TestOpeningTheDescriptorsOfTheSupervisorSparesTheCommand`. `TestOpeningTheDescriptorsOfTheSupervisorsThreadsSparesTheCommand` is an expected failure.
