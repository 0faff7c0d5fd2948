# Descriptor tables consume the reserved threads of the supervisor

## Found by

An independent test, by a model, of [the kill with one system call](../lock-kill-switch.md).

## Symptom

An unprivileged command with hard limits of 1,024 descriptors and 4,096 processes forked until `EAGAIN`. The supervisor aborted with `pthread_create failed` in 4 of 4 runs, and 0.4.0 in 0 of 2. The limits 1,024 and 2,048, and 4,096 and 8,192, passed.

## Cause

From the code: `startDescriptorTable` locks a thread for each table. That consumes the 12 threads [reserved against this abort](lock-crashes-at-process-limit.md).

## Fix

Before the command starts, the supervisor reserves a thread for each table that it can need. That number follows from `ulimit -n` and the lowest of `ulimit -u`, the cgroups' `pids.max`, `pid_max` and `threads-max`.
It is 24 for the limits above, and 0 or 1 for a hard `ulimit -n` of 524,288 and 125,000 processes. The workload then passed 3 of 3 runs.

At most 64 tables are added, which cover about 20 times `ulimit -n` in descendants. The supervisor warns of more. A nested supervisor adds no table, because the outermost one guards the same processes.

Rejected:

- A replacement thread with each table. A fork does not wait for the supervisor, so the command can be at its limit long before the table is due.
- A fixed large reserve. It would itself exceed a small `pids.max`.
- Our first version, with up to 128 threads in nested supervisors too. Beside a compilation, only 54 nested locks started in 40 s, and 6 lost their leases. Each scan reads a file for each thread.

## Test

`TestSupervisorStartsNoThreadForManyDescendants` counts the threads before and after 600 descendants, so it needs no process limit.
