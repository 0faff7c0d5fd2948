# Stored transaction results exceed the node's memory bound

## Found by

Independent tests of the store and the storage, by a model.

## Symptom

6,000 transactions that read 256 KiB took each node to 1.6 GiB, with 32 MiB of data.

## Cause

Results were limited to 32 MiB for each partition, and not for the node.

## Fix

Once a node's copies store 64 MiB together, its owners evict results down to a share of that, by four size classes, the largest first. The
outcome itself stays, so the transaction never applies again, and no other write is affected. The partition's limit works in the same way.
Evictions are log entries, so a replica relies on the owners' nodes having a similar load. Below cluster version 3, which the new effect needs,
the node's limit rejects large results instead.

## Test

`TestTransactionResultsAreBoundedForTheWholeNode` and `TestLargeResultsEvictNoOtherOutcome`. On real processes, after 15 s of 700 transactions a second that
read 256 KiB, 20 of 20 resolutions of another client were answered, and none with the first fix.

## Cost

Under such a load, the retry of a transaction with results of the evicted size class is unknown sooner than after 20 s, whoever sent it.
That is [a documented limit](../outcome-budget.md#what-remains): `TestRetryOfALargeTransactionIsUnknownOnlyAboveTheNodeLimit`.

## What failed

The first fix evicted all outcomes up to a version. An independent test of it, by a model, found that one client's large results made other
clients' retries and resolutions unknown after 3 s.

Rejecting every transaction beyond the budget was worked out on paper. It limits a node to 2.4 MB of results a second, which one client can take.

A budget that grows with the unused memory quota was also considered only on paper. The owner's node would choose it, so a replica with a
smaller or fuller quota could run out of memory.

## Outcome

The test passes since [the common budget](../outcome-budget.md), which also states the limit that remains.
