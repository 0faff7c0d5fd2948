# Descendants beyond the limit of open files survived a kill of `lock` and its supervisor

## Found by

An independent test, by a model, of [the containment without tracing](../lock-without-tracing.md).

## Symptom

With `ulimit -n 1024`, 121 of 600 descendants still ran after the next grant. `lock` warned, unless it had printed another warning before. 0.4.0 had no such limit.

## Cause

The supervisor needs two descriptors for each descendant.

## Fix

The limit applies to one descriptor table. When three quarters of its tables are in use, the supervisor starts a thread with a table of its own, by `close_range(CLOSE_RANGE_UNSHARE)` of Linux 5.9.
Tracing the excess processes would have been shorter, but changes their system calls. `lock` now prints the first warning of each kind.

## Test

`TestKernelKillsMoreDescendantsThanTheLimitOfOpenFiles` and `TestWarningDoesNotHideOneOfAnotherKind`.
