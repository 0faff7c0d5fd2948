# Python waiters that time out together block the event loop

## Found by

An independent test of the clients, by a model.

## Symptom

2,000 tasks called `lock(key, timeout=8)` on one held key. Their timeouts blocked the loop for 37 s, and the client lost its other lease. No fault is needed.

## Cause

Each withdrawal added a task to the key's barriers, and each waiter passed all of those to `asyncio.wait`. That registers N²/2 callbacks, and each removal scans N of them. Every other call on the key waited in the same way.

## Fix

`Barriers` keeps each key's barriers and waiting calls in one order. A call has one future for each key, which is resolved once no earlier barrier is left. So neither a wait nor an end depends on their number.
A renewal waits in a separate queue for its key and token, so it scans nothing either. 3,000 waiters now return after 8.6 s, with 1.7 s of CPU time and a longest stall of 0.3 s.

The Go client keeps blocked calls in sets, and Java scans its calls with a pause, so neither has this cost.

## Test

`test_many_waiters_that_time_out_together_take_little_cpu_time` and `test_call_waits_only_for_the_barriers_at_its_start`
