# The controller elects no leader if its leader's disk loses data during a promotion

## Found by

The project's own journal, after the simulator had found the same state behind a power loss.

## Symptom

Two voters promoted a learner, and the leader returned with an old disk. All three ran, and none was elected.

## Cause

The learner stored its promotion and a later entry, without learning of the promotion's commit. That entry can have committed on the
leader and the learner, so it was every voter's floor. The learner alone reached it, and could not campaign.

## Fix

A leader sends a learner its promotion only with a commit index that covers it. Both reach the disk in one record, so a member that has
any later entry is a voter. The previous voters commit the promotion without it. To Raft this is a lost message, which
`spec/membership.pml` allows at any time, so no safety rule changes.

## Test

`TestGroupRestartsUnaidedIfTheLeadersDiskLosesDataDuringAPromotion`. `TestCommitWithAPromotedMemberSurvivesTheLeadersDisk` checks that such a commit is kept.

## Cost

A new voter receives its promotion one or two round trips later. A leader of an earlier release can still cause the state.

## What failed

A lower floor was rejected on paper: the entry can have committed.
