# The buffers of large values exceeded the memory bound

## Found by

An independent test of storage, by a model.

## Symptom

512 partitions with 2 MiB of data took 1,141 MiB.

## Cause

Each copy kept a log buffer of twice its last peak for 20 s, and its last large event until its next entry.

## Fix

Above 64 MiB of spare capacity on the node, logs and response queues are compacted. Above 32 MiB of excess history, housekeeping trims that.

## Test

`TestDeletedLargeValuesStayWithinTheMemoryBound` for the buffers, and `TestIdlePartitionsFreeHistoryBeyondTheNodesBudget` for the history.

## Cost

Large values on many partitions allocate their buffers more often.

## What failed

Trimming the history in every housekeeping took events from watchers that a failover had delayed, in `watch-beside-outage`.
