# A drain or repair never ended if the owner could not reach the only spare node

## Found by

An independent test of the operator's commands, by a model.

## Symptom

With four nodes and one cut link, the same plan timed out again and again, although the other members reached the spare node.

## Cause

Only the owner sends a copy, and no rule looked at its link to the learner.

## Fix

After 2 s of such a cut, the owner hands the partition to an in-sync replica that reaches the learner. The plan continues there. A diverged partition is not handed over.

## Test

`TestEvictionEndsIfTheOwnerCannotReachTheOnlySpareNode`.

## Cost

One handover.

## What failed

Nothing.
