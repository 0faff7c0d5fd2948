# Nested locks exhaust the descriptors of the outermost supervisor

## Found by

An independent test, by a model, of [the kill with one system call](../lock-kill-switch.md).

## Symptom

With a hard limit of 1,024 descriptors, 21 of 130 concurrent nested locks fell back to tracing. No process survived a kill.

## Cause

From the code: each nested lock takes three descriptors from the spare quarter of the shared table. `addNestedLock` then fails with `EMFILE`, which is discarded, so the message names the busy listener instead.

## Fix

All descriptors of a nested lock are now in blocks, which any table can hold. The first readers of its pipes are the two without an owner at the start of its first block, and other threads open them through `/proc/self/task`.
One epoll instance, which every table has, reports the pidfds.

CPU time is the next limit: an idle lock takes 2 to 3% of a core, so two cores run about 100.

## Test

`TestManyNestedLocksShareTheListenerAtALowDescriptorLimit` nests 16 locks with 80 descriptors, and then kills the innermost one with its supervisor.
`TestLockRunsAlthoughNoFullBlockOfDescriptorsFits` covers a mistake in the first version of this fix, whose first block did not fit under a `ulimit -n` of 40.
