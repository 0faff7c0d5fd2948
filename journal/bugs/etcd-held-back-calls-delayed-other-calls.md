# etcd calls that waited for a lease delay delayed all others

## Found by

An independent test, by a model, on real processes.

## Symptom

While 20 clients asked for an election's leader during a lease delay, a read of an unrelated key at the same listener took up to 6.25 s. Release 0.4.0 has the same stall with lock transactions.

## Cause

A call kept its weight while it waited out `OVERLOADED`, for up to 7 s. Eight ranges took all 1,024 units of the namespace.

## Fix

The calls that a lease delay can hold back and the others each have 1,024 units, and 1,280 together. Either kind alone runs as before. The cost: a namespace with both kinds can keep its owner busy for 25% longer.

A first attempt released the weight during the pauses of `retryingRequester`. Its unit test passed, but real processes still took 6.24 s: a lease delay's rejection has no `retry_after_ms`, so the shared client repeats the call inside `TryDo`.

## Test

`TestCallsThatWaitForALeaseDelayBlockNoOtherCall` fails without the fix.
