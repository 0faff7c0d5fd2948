# A repair on a disk with a high latency ended only by chance

## Found by

`TestRepairEndsOnALearnerWhoseWritesTakeASecond`, when an unrelated change shifted its random sequence.

## Symptom

The test passed with its two seeds, and failed with 11 of the first 24.

## Cause

A learner counted as in sync only within 200 ms of its owner, which its disk permitted only by chance. And each write of over 2 s made the
controller abandon the repair, so the learner deleted its copy.

## Fix

While a member is unreachable, a learner also counts as in sync once it has been at most 3 s behind for 10 s. In a repair, the controller waits 2 s more for a stalled learner.
Neither changes a quorum: the new epoch is still activated only once the new member has its whole log.

## Test

That test, `TestRepairOutlastsOnlyAShortStallOfItsLearner` and `TestOnlyAFollowerWithABoundedLagIsSteady`. Of 100 seeds, 19 fail with only the second change, and 1 with both.

## Cost

Such a repair holds the partition's requests until the learner has stored the last 3 s. A learner whose disk stays stalled is replaced 2 s later.
Slower disks remain a known issue: with a simulated latency of 750 ms one of two seeds fails, and with 1.5 s both do (`TestRepairEndsOnALearnerWhoseWritesTakeSeveralSeconds`).

## Outcome

The count of steady intervals is gone. A learner counts as in sync in a repair once its own [window](../catch-up-credits.md) reaches the end of the log. 48 of 48 seeds pass. Slower disks remain a known issue, for the reason given there.
