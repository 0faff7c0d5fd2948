# A delayed or lost close started an abandoned HTTP write

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

50 puts timed out in a network cut, after which the round trip was 100 ms instead of 60. Up to 39 overwrote their caller's later writes.

## Cause

A write waited for the close behind it for only 1.25 of the earlier round trips.

## Fix

The node sends the response's first byte as [a probe](../abandoned-writes.md), and waits for its acknowledgement. The same trial overwrites 0 of 50.

## Test

`TestHTTPWriteDoesNotStartIfItsCallersCloseIsLost`, `TestOnlyAnOpenSocketAcknowledgesOutput`

## Cost

Without `?timeout=`, a write takes another round trip after 200 ms of idle time, instead of a second. The client's kernel can delay its acknowledgement, by 40 ms on Linux. The early byte restarts a client's timeout for one read.

On a saturated node, most requests are old enough for a probe. With 3,200 connections on three cores that the clients shared, it completed about 10% fewer puts. With 6,400, 24% failed instead of 9%, shed for lack of CPU time.

## What failed

Ignoring the delay of the poll for the acknowledgement did not measurably lower that cost.
