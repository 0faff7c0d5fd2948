# A partition that is first placed on lost nodes never serves

## Found by

An independent test of the core, by a model.

## Symptom

No command repairs it.
Trigger: Three nodes of a new cluster register, and stop for good before the first placement.

## Cause

Without a recent report of a member, `chooseRecoveryMembers` keeps a lost one, and `canActivate` rejects that epoch. `accept-loss` rejects a partition that has never served.

## Fix

**Open.** Proposed: Replace every removed member before the first activation.

## Test

`TestPartitionThatIsFirstPlacedOnLostNodesServes` is an expected failure.
