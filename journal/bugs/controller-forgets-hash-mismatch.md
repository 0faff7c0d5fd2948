# The controller forgot a hash mismatch

## Found by

An independent test of the operator's commands, by a model.

## Symptom

After a diverged replica restarted, `status` was healthy, `safe-to-stop` passed, and that replica could become the owner.
If both correct replicas of a diverged owner were down, repair replaced them by copies of the owner.

## Cause

A mismatch existed only in the replica's memory, and for 15 s in the leader's. The repair of a partition without a quorum ignored it.

## Fix

The partition's record lists each differing member until it reports a match, or is declared lost. Status, the choice of an owner and both kinds of repair use that list.

## Test

`TestMismatchLastsUntilTheMemberMatches`, `TestAbsentReplicasOfADivergedOwnerAreNotReplaced`.

## Cost

A field in the record, from cluster version 3 on. An absent member of a diverged partition is replaced only after `--lost`.
