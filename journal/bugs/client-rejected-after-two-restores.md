# After two chained restores, the first cluster's clients were rejected

## Found by

An independent test of repeated and late writes, by a model.

## Symptom

A client with cluster A's ID worked with its successor B, but not with C, which was restored from B's backup.

## Cause

A backup held only its own cluster's ID.

## Fix

A backup also holds the cluster's predecessors, and the restore declares them too. Beyond 16 in all, inherited ones are dropped.

## Test

`TestClientFollowsAChainOfTwoRestores`.

## Cost

The backup of a restored cluster has format 3, which earlier releases reject.
