# An interrupted exit left a Python lease renewing itself

## Found by

An independent test of the native clients, by a model.

## Symptom

A signal handler raised an exception in the first millisecond of the exit of a `with` block, and the process went on. The lease stayed held until the process ended.

## Cause

`LoopThread.run` cancels the job. If that precedes the task's first step, `Lease.__aexit__` never runs.

## Fix

After any exception that is not the package's own, the exit and `release` end the handle and release the lease in the background.
Letting the job finish would not cover an exception before the job is queued. CPython can still raise one before the first statement of `__exit__`, as for every context manager that is written in Python.

## Test

`test_interrupted_release_frees_the_lease`.
