# A partition waits for a failed member although a copy with every write runs

## Found by

A review of the project's own records, by a model.

## Symptom

It does not serve, and is not repaired. `status` names the node.
Trigger: Both replicas fail. Or the learner and another member fail within the milliseconds after the seal of a move.

## Cause

A seal needs a quorum of each member set, so that it stays safe after a rollback of the controller. [Epoch records](../epoch-records.md) has the reason, and an attempt that failed.

## Fix

**Open.** Since [the doubt](../doubt.md), a seal might skip the pending moves that have its own doubt, whose activation the controller cannot have lost. I tried that, as `|| epoch.Doubt == o.epoch.Doubt` in `addPendingMoves`.
The script `rollback-ignores-pending-move` then reuses an index: a rollback with the markers raises no doubt, and the learner and the failed member have committed a write. To the two others, that equals a move that was never activated.

A narrower rule may be safe, and is not built: only the leader that has begun a move may activate it, and the seal skips a move that this leader has superseded.
It would abandon every move that meets an election. And it gains only milliseconds, since the same two failures just after the activation leave one member of three.

An owner without both replicas has [the same two histories](../epoch-records.md#what-it-costs).

## Test

`TestOwnerWithoutBothReplicasRepairsItsPartition` and `TestPartitionServesIfTheLearnerAndAMemberFailAfterTheSealOfAMove` are expected failures.
`TestStatusNamesARemedyThatEndsTheWaitOfAnOwnerWithoutReplicas` and `TestStatusNamesARemedyThatEndsTheWaitAfterTheSealOfAMove` follow the remedy in `status` until the partition serves.
