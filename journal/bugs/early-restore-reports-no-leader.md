# Before the first placement, `restore` says that the controller has no leader

## Found by

An independent test of the controller, by a model.

## Symptom

After `bootstrap --nodes 4 --await-restore` with three nodes, `restore` reported a missing leader, although one answered `status`.

## Cause

The leader does not answer `CommitVersionFloor` until partitions exist, and the client reports an unanswered call as a missing leader.

## Fix

After that timeout, the client requests the status, and names the missing placement if there is no partition.

## Test

`TestVersionFloorTimeoutNamesTheMissingPlacement`

## Cost

If the leader is really missing, the call fails up to 4 s later.

## What failed

A rejection by the controller was considered, but not tried: a `restore` directly after `bootstrap` must wait for the placement.
