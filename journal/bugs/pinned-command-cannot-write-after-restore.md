# After a restore, a command with the old `--cluster-id` could not write

## Found by

An independent test, by a model.

## Symptom

`put`, `delete` and `txn` exited with 5 without sending anything, for good. Release 0.3.0 had followed the successor.

## Cause

`OrdersWrites` gave each write a random idempotency key, and a process that has never reached the predecessor distrusts every such key.

## Fix

An ordered write now has [only its request ID](../conflicting-writes.md).

## Test

`TestEveryCommandOrdersItsWrites` requires that they have no idempotency key, and `TestOrderedWriteStartsInTheSuccessorOfAPinnedCluster` covers the rest.
