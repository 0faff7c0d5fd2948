# Descriptor tables consume the reserved threads of the supervisor

## Found by

An independent test, by a model, of [the kill with one system call](../lock-kill-switch.md).

## Symptom

An unprivileged command with hard limits of 1,024 descriptors and 4,096 processes forked until `EAGAIN`. The supervisor aborted with `pthread_create failed` in 4 of 4 runs, and 0.4.0 in 0 of 2. The limits 1,024 and 2,048, and 4,096 and 8,192, passed.

## Cause

From the code: `startDescriptorTable` locks a thread for each table. That consumes the 12 threads [reserved against this abort](lock-crashes-at-process-limit.md).

## Fix

Open, and not attempted. Reserving a replacement thread with each table would abort too if the limit is reached just then. The reserve has to be sized from both limits at the start, or the number of tables bounded.

## Test

None. It needs thousands of processes and a separate user.
