# Stored transaction results exceed the node's memory bound

## Found by

Independent tests of the store and the storage, by a model.

## Symptom

6,000 transactions that read 256 KiB took each node to 1.6 GiB, with 32 MiB of data.

## Cause

Results were limited to 32 MiB for each partition, and not for the node.

## Fix

Once a node's copies store 64 MiB together, its owners evict down to a share of that. Evictions are log entries, so a replica relies on the
owners' nodes having a similar load.

## Test

`TestTransactionResultsAreBoundedForTheWholeNode`.

## Cost

Under such a load, a retry gets unknown sooner than after 20 s.
