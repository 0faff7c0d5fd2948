# A burst of transactions with large results caused failovers

## Found by

An independent test of the node, by a model.

## Symptom

80 clients each committed a transaction that read 3 MiB and wrote one small key. A healthy owner was failed over in 3 of 5 runs of 10 s.
The clients and all six servers shared three cores of a busy machine.

## Cause

Such a request is short, but its log entry holds its results. An iteration checked its limit of 50 ms only after each 32 requests, so it evaluated
as many as the queues admit, and then copied their entries to the log and to both replicas. That took up to 650 ms, without a heartbeat.

## Fix

It checks after each 4 requests. In 3 runs no peer became unreachable, and the longest iterations took 151 to 249 ms.

## Test

`TestIterationEndsWithinAPrefetchedGroup`

## Cost

One reading of the clock, and one atomic addition, for each 4 pipelined requests.

## What failed

[The fix for large reads](large-reads-cause-failover.md) did not cover it.

With the shorter iterations, `TestUnreadResponsesRejectRequestsUntilTheyAreRead` failed 3 of 111 runs under the race detector: its client read as fast as the
server answered, so no backlog remained. It now reads nothing until the request that must be rejected has been answered.
