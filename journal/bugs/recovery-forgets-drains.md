# `controller recover` forgot two kinds of drains

## Found by

An independent test of the operator's tools, by a model.

## Symptom

After a recovery, a drained node got copies and owned partitions again. It had either been stopped without copies when it was drained, or been drained before cluster version 4.
A node that had been declared lost before that version became `removed`.

## Cause

Only the node itself and its peers stored a drain, and a stopped node without copies has neither. A drain from an earlier version had no revision, and nodes store only one that has.

## Fix

Every node is sent, and stores, the record of each node that has been drained. A recovered group's leader asks each node for its records once.
The change to cluster version 5 gives the earlier drains and declarations a revision.

## Test

`TestRecoveryKeepsTheDrainOfAStoppedNodeWithoutCopies`, `TestClusterVersion5PublishesDrainsAndLossesFromBeforeVersion4`.
