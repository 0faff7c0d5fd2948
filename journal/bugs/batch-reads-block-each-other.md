# An unavailable partition failed a batch's other reads

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

With five or more `BatchGet` calls in flight and one partition down, reads of other partitions failed, and a batch took 60 s instead of 15.

## Cause

Such a batch runs eight reads at a time, to bound memory. The blocked ones took all eight slots, and each had its own 15 s.

## Fix

A call has one deadline. A batch that cannot run all its reads at once runs rounds: a read gives up its slot after 100 ms, and has twice that in the next.

## Test

`TestSilentReadsOfABatchDoNotBlockItsOthers`

## Cost

While a node has over 1,024 batched reads, one that takes over 100 ms is sent again. Each eight blocked reads delay the others by 100 ms.
