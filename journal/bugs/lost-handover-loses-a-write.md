# After the controller had lost a handover, one member sealed alone and lost a write

## Found by

An independent test of the operator's commands, by a model.

## Symptom

Two of three members lost their disks, and the third lacked a handover, or only its activation. Every node reported, and an acknowledged write was lost.
After 20 lost handovers, a failover took 147 s.

## Cause

The verification accepted a record that lacked epochs among the same members. Two seal rules hold only for the epoch that they name: the reply of its owner's
process, and one copy under its exclusion. Nodes also ignored each new record until the Raft index had passed their lost revision.

## Fix

If such a record has a target, or a member has promised a later epoch, its verification sets the owners' incarnations to 0 and voids the exclusion's confirmation.
A failover follows, whose seal needs two current copies or all replies. Those intersect the quorums of every epoch among the members. The seal rules themselves are unchanged.
The exclusion is not ended, since the lost epoch's seal can have relied on it: see `MUTANT_READMITS_AFTER_BEGIN`.

A target that is prepared or serves is activated instead, if no participant has a later promise.
Otherwise a record stays unverified if its target has a new member and can have been activated. The leader first commits empty commands up to the highest reported revision.

It also logs a frozen partition only after the commit. A deposed leader had logged that error without a cause, in seed 708228 of `random`.

## Test

`TestRecordThatLacksAnEpochPermitsNoSealByOneMember`, `TestExclusionIsUnconfirmedIfAnActivationWasLost`, `TestMoveWhoseActivationWasLostStaysUnverified`,
`TestLostActivationIsRepeatedWhileItsOwnerServes`, `TestFailoverIsPromptAfterManyLostHandovers`, `TestLostEpochStaysUnverifiedBelowClusterVersion3`, `TestDeposedLeaderLogsNoLostChange`. No model covers the loss of a majority.

## Cost

One failover for each such partition, and one field in a command. Below cluster version 3, the partition stays unverified until `accept-loss`.

## What failed

The simulator's rule that an epoch never changes reported the removed incarnation, in seed 1799473553001276 of `random`. It now permits that one change.
That run lost no disk: it showed [another bug](late-member-reports-a-majority-loss.md).
