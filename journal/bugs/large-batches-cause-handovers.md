# Batches of large values made a node hand over its partitions

## Found by

The project's own journal.

## Symptom

With 100 concurrent `BatchGet` calls of 256 values of 1 MiB, a node once handed over its partitions as slow.

## Cause

The controller [measures load in native requests](../slow-node.md), which omits the gateway's work. On real processes, the node that got the batches used
2.3 cores and the others about 0.6 each, yet it mostly reported fewer requests. So its delay of 60 to 200 ms counts as a fault whenever the others stay below a third of that.

The fixes for [large reads](large-reads-cause-failover.md) and [large results](large-results-cause-failover.md) did not cause it: the delays before them were higher.

## Fix

**Open.**

## Test

`TestBatchesOfLargeValuesBeginNoEpoch` is an intermittent expected failure. It looks up each new epoch in the controller's log, and fails for any other reason
than a slow node. With one core for each node, 3 of 11 runs of that load showed the bug.

## What failed

Adding the gateway's calls to the reported rate, rejected ones and batch elements included. The flood then marked no node in 8 runs, against 2 of 8.
But 20 new HTTP calls a second also explained the delay of a node that was stopped for 200 ms of each second: it was marked in 0 of 3 runs, against 3 of 3.
That is worse than a needless handover, so the change was discarded. A fix needs a measure of load that follows CPU time.

## Outcome

The test passes since [a value needs room before it is read](../large-responses.md).
