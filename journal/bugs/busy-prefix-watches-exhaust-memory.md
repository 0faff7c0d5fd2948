# Prefix watches of many busy partitions exhaust a node's memory

## Found by

The project's own review of the bound on stalled watches.

## Symptom

3,000 gRPC watches of one prefix, with one-byte puts to 512 partitions, passed the memory bound of 688 MiB. The test stopped at 843.

## Cause

A watch counted as one call. It polls each partition with recent events, and each poll takes about 2 KiB of resident memory.

## Fix

Polls beyond two for each watch draw on a pool of 131,072. An idle poll counts until its subscription has been merged with others.
A watch that does not fit ends with `OVERLOADED`, and can resume from its cursor.

## Test

`TestGatewayWatchesOfManyBusyPartitionsStayWithinTheMemoryBound`, `TestProxyWatchCountsItsPolls`.

## Cost

One node serves a tenant about 190 HTTP or gRPC watches of a prefix that is busy in all of 512 partitions. Idle watches count nothing.

## What failed

A pool of 262,144 that left out the unmerged subscriptions still peaked at 707 MiB.
