# `lock` killed a command with many threads too late

## Found by

An independent test of the command line, by a model.

## Symptom

With `--ttl 1s` and a stopped `lock`, a command of 10,000 threads wrote 69 to 260 ms after the next holder had started.

## Cause

The supervisor read the children of every thread before it signalled a process, and the traversal for SIGTERM ran in the loop that keeps the deadline.

## Fix

Other signals are sent on their own goroutine. SIGKILL goes to each process before its children are listed. It also starts earlier by twice the time that the traversal for SIGTERM took, which covers trees of many processes and a supervisor with little CPU time.

## Test

`TestSlowTraversalDoesNotDelayTheKill`.

## Cost

A very large tree has less time between SIGTERM and SIGKILL.
