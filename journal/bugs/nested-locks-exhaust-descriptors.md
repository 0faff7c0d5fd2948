# Nested locks exhaust the descriptors of the outermost supervisor

## Found by

An independent test, by a model, of [the kill with one system call](../lock-kill-switch.md).

## Symptom

With a hard limit of 1,024 descriptors, 21 of 130 concurrent nested locks fell back to tracing. No process survived a kill.

## Cause

From the code: each nested lock takes three descriptors from the spare quarter of the shared table. `addNestedLock` then fails with `EMFILE`, which is discarded, so the message names the busy listener instead.

## Fix

Open, and not attempted.

## Test

None. It needs over 100 concurrent locks.
