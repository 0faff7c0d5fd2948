# A Python program does not exit if a finalizer uses the client

## Found by

An independent test of the native clients, by a model.

## Symptom

The process hangs after its main thread has ended.
Trigger: A `__del__`, or a suspended generator with a `with` block, uses the blocking client during the interpreter's shutdown.

## Cause

The loop's daemon thread no longer runs, and `LoopThread.run` waits for it without a limit.

## Fix

**Open.** Proposed: If `sys.is_finalizing()`, return from `run_cleanup`, and raise `ClosedError` in `run`.

## Test

`test_program_exits_if_a_finalizer_closes_the_client` is an expected failure.
