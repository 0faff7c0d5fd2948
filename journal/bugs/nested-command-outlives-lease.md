# A nested command outlived its lease while the outer supervisor was stopped

## Found by

An independent test, by a model.

## Symptom

A lock with a TTL of 5 s was nested in one of 1 h. With the inner `lock` and the outer supervisor stopped, the command still wrote 10 s after the next holder had started.

## Cause

The inner supervisor was a tracee, and stopped at its next signal. The outer one was resumed only after a hundredth of its own TTL. Busy tracees could also starve it, because `wait4` reports the newest first.

## Fix

The default [no longer traces](../lock-without-tracing.md). A tracer, and a supervisor with a nested lock, are resumed at least every 20 ms. A tracer collects all stops before it resumes any.

## Test

`TestNestedCommandEndsBeforeNextHolderIfTheOuterSupervisorIsStopped`. The last write now precedes the next holder by 1.5 s. No test covers the starvation.
