# A partition waits for a failed member although a copy with every write runs

## Found by

A review of the project's own records, by a model.

## Symptom

It does not serve, and is not repaired. `status` names the node.
Trigger: Both replicas fail. Or the learner and another member fail within the milliseconds after the seal of a move.

## Cause

A seal needs a quorum of each member set, so that it stays safe after a rollback of the controller. [Epoch records](../epoch-records.md) has the reason, and an attempt that failed.

## Fix

**Open.** None is proposed.

## Test

`TestOwnerWithoutBothReplicasRepairsItsPartition`, `TestPartitionServesIfTheLearnerAndAMemberFailAfterTheSealOfAMove` are expected failures.
