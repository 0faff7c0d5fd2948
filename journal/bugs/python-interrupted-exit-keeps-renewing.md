# An interrupted exit leaves a Python lease renewing itself

## Found by

An independent test of the native clients, by a model.

## Symptom

The lease stays held until its process ends.
Trigger: A signal handler raises an exception in the first millisecond of the exit of a `with` block, and the process goes on.

## Cause

`LoopThread.run` cancels the job. If that precedes the task's first step, `Lease.__aexit__` never runs.

## Fix

**Open.** Proposed: Let the job of `run_cleanup` finish in the background.

## Test

`test_interrupted_exit_ends_the_renewals` is an expected failure.
