# Repairs keep selecting learners that their owners cannot reach

## Found by

An independent test of the controller's fixes, by a model.

## Symptom

With one lost node and two cut links, two partitions still had two copies after 150 s, although each owner reached a spare node.
Beside one, balancing kept partitions `changing` for minutes, and gave others to owners that lacked a replica.

## Cause

The planner ignores cuts, and avoids a failed learner for only 10 s. No [handover](eviction-never-ends-beside-a-cut.md) follows, because another candidate exists.

## Fix

The placement model has the cuts between running nodes. Balancing crosses none, and an eviction takes a node that is cut from the owner last.
An automatic plan ends after 2 s without progress if the present or planned owner does not reach its learner.
The nodes then stop monitoring each other, so the leader retains the cut for a minute.

## Test

`TestRepairFindsTheSpareNodeThatTheOwnerReachesBesideTwoCuts`, `TestBalancingSeldomRetriesACutLinkAndResumesWhenItHeals`, `TestShortCutKeepsTheLearner`.
On real processes, both repairs ended after 14 s.

## Cost

Balancing can resume a minute after a link has healed, and waits for moves that restore diversity. A cut of over 2 s can restart a transfer.

## What failed

A handover in every such repair ended it in 4 s, but left members that cannot reach each other, so that one crash was an outage.

In random model clusters, copy balancing offset a diversity move that then failed, and reversed that each minute. Hence its wait.
