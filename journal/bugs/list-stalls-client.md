# A list behind unknown writes stalled the whole client

## Found by

An independent test of the Go client, by a model.

## Symptom

After a batch of 10,000 puts had timed out, a `List` of their prefix on 512 partitions held the client's mutex for over a minute.
Leases were lost, and in a gateway all callers waited.

## Cause

Each partition's LIST scanned all barriers and waited for the lowest key. Each resolution dispatched all of them again, so the
work was partitions × writes² / 2.

## Fix

A LIST waits once, for a count of the barriers with its prefix that exist at its start. The calls of one list share that count and
the scan.

## Test

`TestBlockedListIsNotDispatchedForEachResolution`, `TestListWaitsOnlyForEarlierUnknownWritesWithItsPrefix`

## Cost

None.
