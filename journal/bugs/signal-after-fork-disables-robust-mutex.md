# A signal just after a fork leaves a robust mutex locked

## Found by

An independent test, by a model, of [the containment without tracing](../lock-without-tracing.md).

## Symptom

Each of 2,000 children got one handled signal within 200 µs of its fork, and exited with a robust mutex held. 203 and 83 of the mutexes never reported `EOWNERDEAD`. 0.4.0 lost none.

## Cause

The child's `set_robust_list` waits for the supervisor. A handler without `SA_RESTART` makes it fail with `EINTR`, which glibc ignores.

## Fix

Partial. With `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` of Linux 5.19, the wait is interruptible only until the supervisor has read the report. With the supervisor's shorter time slice as well, one run lost 4 of 2,000.

The kernel has no flag for the wait before that read. It then withdraws the report, and only a tracer could repeat the call. glibc's child makes no other call that could be reported instead.
Without the report, each child that executes no program would be unguarded until a scan: it would survive a kill of `lock` and its supervisor, and on a busy machine [the deadline](busy-descendants-outlive-lease.md).
Tracing loses output in more common programs. Both are worse, so the report stays.

## Test

`TestChildThatIsSignalledAfterItsForkHasARobustList` is an expected failure.
