# A Python program does not exit if a finalizer uses the client

## Found by

An independent test of the native clients, by a model.

## Symptom

The process hangs after its main thread has ended.
Trigger: A `__del__`, or a suspended generator with a `with` block, uses the blocking client during the interpreter's shutdown.

## Cause

The loop's daemon thread no longer runs, and `LoopThread.run` waits for it without a limit.

## Fix

Once `sys.is_finalizing()`, closing and releasing do nothing, and every call that needs a thread raises `ClosedError`. That includes a new client and a loss callback, whose `Thread.start` would wait for ever too.
The lease then expires. A release from the finalizer's own thread was rejected: the loop's thread can have stopped in the middle of a callback.

## Test

`test_program_exits_if_a_finalizer_uses_the_client`.
