# Repairs keep selecting learners that their owners cannot reach

## Found by

An independent test of the controller's fixes, by a model.

## Symptom

With one lost node and two cut links, two partitions still had two copies after 150 s, although each owner reached a spare node.

## Cause

The planner ignores cuts, and avoids a failed learner for only 10 s. No [handover](bug-eviction-never-ends-beside-a-cut.md) follows, because another candidate exists.

## Fix

None yet. Untried: exclude the nodes that are cut from the owner in `Replace`.

## Test

`TestRepairFindsTheSpareNodeThatTheOwnerReachesBesideTwoCuts`, an expected failure with one partition and three spare nodes.

## Cost

None.

## What failed

A handover in every such repair ended it in 4 s, but left members that cannot reach each other, so that one crash was an outage.
