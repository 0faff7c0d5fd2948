# Blocking callbacks ended the Java client's event loop, and `whenEnded` never reported the loss

## Found by

An independent test of the native clients, by a model.

## Symptom

With a limit of 1,024 threads and 3,000 callbacks that block for 2 s, the event loop died of an `OutOfMemoryError`. Another client got the lock, and `whenEnded` never completed.

## Cause

The loop started a worker for each blocked callback, and a failed start was fatal. Its failure handler started another before it ended the handles. `whenEnded` and dials needed new threads too.

## Fix

`Workers` has separate pools for dials, completions and lease ends. Each has one reserve thread, which the first `build` starts, and which takes the tasks for which no thread can start.
After a failed start, further completions stay queued, and the loop tries again after 250 ms. `Engine.close` ends the handles first.

A fixed bound on the workers lost by reasoning: callbacks that wait for other futures would deadlock at it, and the program's own threads can reach the limit anyway.
The cost is three idle daemon threads in a process. At the limit, a callback of `whenEnded` that blocks delays the next one.

## Test

`ThreadLimitTest`
