# A restarted owner served a copy that had diverged on its disk

## Found by

An experiment on real processes, which changes a value in a stopped node's log, with valid checksums.

## Symptom

The owner and one replica restarted, and the other replica stayed down. One run then had 2,303 wrong reads.

## Cause

Only replicas compared state hashes, and only with an owner that already served. One replica cannot outvote it.

## Fix

From cluster version 5 on, an owner that has not been compared since its restart [serves only once a follower has matched it](../diverged-successor.md#a-restarted-owner-waits-for-a-match). `status` names such an owner.

## Test

`TestRestartedOwnerServesOnlyAfterAReplicaHasMatched` fails without the fix. `TestDivergedOwnerDoesNotServeAfterARestartBesideAnAbsentMember` runs on real processes.
