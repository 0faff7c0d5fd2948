# Under `lock`, a write to a closed pipe never returned

## Found by

An independent test, by a model.

## Symptom

`python3 -c 'print(100000 * "line\n")' | head -n 1` ran for ever, and kept the lock.

## Cause

The write returned a short count, and raised SIGPIPE. The tracer took that ignored signal for [an interruption](ignored-signal-shortens-write.md), and repeated the call, which raised it again.

## Fix

The default [no longer traces](../lock-without-tracing.md). `trace` repeats no write after SIGPIPE or SIGXFSZ.

## Test

`TestWriteFailsOnceItsReaderHasExited`, in each containment.
