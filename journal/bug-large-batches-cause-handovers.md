# Batches of large values made a node hand over its partitions

## Found by

The project's own journal.

## Symptom

With 100 concurrent `BatchGet` calls of 256 values of 1 MiB, a node once handed over its partitions as slow.

## Cause

Not established. At the time, each batch started all of its reads at once. Batches now share 1,024 concurrent reads.

## Fix

No further change: the symptom no longer appears. In repeated runs of that load for 10 s on four cores, no epoch began.

## Test

`TestBatchesOfLargeValuesBeginNoEpoch`. It was not seen to fail.

## Cost

None.
