# `status` advised a restore for a partition that had every write

## Found by

An independent test of the controller, by a model.

## Symptom

Two of three nodes failed in turn and were declared lost. `status` advised a restore, which would have lost all later writes, although adding a node recovered everything.

## Cause

`status` counted copies, and ignored the confirmed exclusion that the seal honors.

## Fix

`status` and `accept-loss` use one predicate, `canAnyMemberSeal`. The remedy is to add a node.

## Test

`TestStatusAdvisesNoRestoreIfTheRemainingCopyHasEveryWrite`.

## Cost

None.
