# The split of a large partition failed over other partitions

## Found by

An independent review, by a model.

## Symptom

A split of 4.5 million records stopped its three nodes for 1.7 s, and the healthy owner of another partition was replaced.

## Cause

One call divided the records, while all shards and heartbeats waited.

## Fix

Above 512 KiB a job divides them. The children replicate meanwhile, but apply and serve nothing, and their lease clocks stop.

## Test

`TestSplitOfALargeStoreRunsAsAJob`, `TestSplitOfManyRecordsCausesNoFailover`.

## Cost

Calls to the split partition wait as long as before. [Concurrent splits](concurrent-splits-lose-leases.md) needed another fix.
