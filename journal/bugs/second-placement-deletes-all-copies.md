# A second placement made the nodes delete every real copy

## Found by

An independent test, by a model, on real processes.

## Symptom

The controller returned to images from just after `bootstrap`, and three new nodes started before the old ones. The partitions were placed again. The old nodes then deleted all their copies, and `status` was healthy.

## Cause

The leader placed partitions whenever it had none, and the nodes that had reported had none either. Both placements had an epoch 1, so the old nodes took the new one for their own, completed without them.

## Fix

A placement needs a `bootstrap` after the latest [doubt](../doubt.md). In doubt, the silent members of a first epoch are not replaced either.
Each epoch also carries the revision of its placement, which is random. A node ignores a map with another one, the leader ignores that node's reports, and `status` lists it.

## Test

`TestPartitionsAreNotPlacedAgainAfterARollbackToTheBootstrap`, `TestCopiesOutlastASecondPlacement`.
