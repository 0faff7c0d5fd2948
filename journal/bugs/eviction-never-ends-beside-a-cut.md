# A drain or repair never ended if the owner could not reach the only spare node

## Found by

An independent test of the operator's commands, by a model.

## Symptom

With four nodes and one cut link, the same plan timed out again and again, although the other members reached the spare node.

## Cause

Only the owner sends a copy, and no rule looked at its link to the learner.

## Fix

In a repair or drain that has no other candidate, after 2 s of such a cut, the owner hands the partition to an in-sync replica that reaches the learner. The plan continues there. A diverged partition is not handed over.

## Test

`TestRepairEndsIfTheOwnerCannotReachTheOnlySpareNode`, `TestRepairPrefersASpareNodeThatTheOwnerReaches`, `TestDrainEndsIfTheOwnerCannotReachTheOnlySpareNode`,
`TestBalancingDoesNotReverseADrainBesideACut`.

## Cost

One handover. Until the link heals, the new owner's crash is an outage, as in any cluster of three nodes with that cut.

## What failed

The first fix handed over in every drain and repair. A second test showed two regressions. A copy went to the cut-off node although others were free, so the owner's crash was an outage.
After a drain, balancing returned the partition to its former owner, a repair put the copy back on the drained node, and that repeated without end.
Drains therefore waited until [placement knew the cuts](repairs-repeat-unreachable-learners.md).

A slow successor handed the partition back at once, in an endless loop. It now keeps it until the repair ends: `TestSlowReplicaThatAloneReachesTheLearnerCausesNoHandoverLoop`.
That rule at first also held for an owner that became slow during a repair with other candidates: `TestOwnerThatBecomesSlowInARepairHandsOverIfAnotherSpareNodeExists`.
