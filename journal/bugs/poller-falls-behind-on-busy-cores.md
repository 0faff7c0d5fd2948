# A `Poller` falls behind on busy cores

## Found by

[An independent test](../promise-record.md#attempts-to-break-new-mechanisms), by a model.

## Symptom

On the nodes' busy cores, `epochkv bench` sent 1,347 to 3,669 of 5,000 operations a second, on 0.06 to 0.10 cores. With blocking calls it kept its rate.

## Cause

Not the yields that were suspected: a `Poller` has no `CoreTable`, and so never yields. Its loop is one thread, and gets one thread's share of an overloaded core.

On one core with six busy shell loops and a cluster of six nodes, at 20,000 offered operations a second, the generator got 0.09 cores in both of two runs, and sent 7,000 at 13 µs each.
Each shell loop got 0.07 cores meanwhile. Blocking calls cost twice as much, but run on several threads, and so take several shares.

## Fix

None is needed: the loop gets no less than any other thread. `bench` reports such a run as invalid, and the comment of `Poller.Run` states the limit.

## Test

None.
