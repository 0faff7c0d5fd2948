# The remedy for a hash mismatch named the only correct copy

## Found by

An independent test of the runbooks, by a model.

## Symptom

The owner's copy was wrong, and a repair copied it to a third node. `status` then named the correct replica, and the runbook destroyed it.

## Cause

`status` took a majority, but a copy that was built from the owner is no independent vote.

## Fix

While copies differ, the controller replaces no member unless it is declared lost, and starts no automatic change. Each copy stores the index up to which it holds
another member's snapshot or entries of an earlier epoch. It is a vote only if all three copies have since had equal hashes. Otherwise `status` names no node.

## Test

`TestMismatchPreventsTheRepairOfTheCopyThatCanDecideIt`, `TestMismatchAbandonsAMove`, `TestCopyOfTheOwnerIsNoVoteUntilAllCopiesHaveAgreed`, `TestRebuiltCopyReportsThatItWasCopied`.

## Cost

A partition with a mismatch is not repaired, moved or drained until an operator acts. The agreement is in the leader's memory, so a new leader can name no node where the old one could.
