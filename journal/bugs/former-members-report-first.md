# After a controller's rollback, former members that reported first got an epoch

## Found by

The project's own journal: [the detection of a rollback](controller-rollback-goes-unnoticed.md) left this case.

## Symptom

Two of three members lost their disks, and the third lacked a move. If the real members were silent, the former ones sealed their old epoch and served beside the owner.

## Cause

The leader trusted its map until a report contradicted it. The recovering members knew that a majority had lost data, and told nobody.

## Fix

Such a member stores the last index of the surviving log before it votes, and every message carries that index. A record up to that index takes no step until:

- all three members report a whole copy without a later promise, which rules out any later epoch; or
- every registered node has reported or is declared lost, and no unknown epoch is in only some of the members' copies.

The rule only withholds proposals, which `spec/partition.pml` allows at any time. No model covers the loss of a majority.

## Test

`TestOnlyAMajorityOfEmptyDisksMakesTheMapUnverified`, `TestUnverifiedPartitionWaitsForASilentNode`, `TestUnverifiedCopiesOfDifferentEpochsNeedAnAcceptedLoss`.

## Cost

After such a loss, a partition with a silent member does not fail over without an operator. One field in the members' state and messages, which earlier releases ignore.

## What failed

Two cases remain, both beyond the assumption of one lost controller disk. Two old disks that open without damage equal a power loss of both members.
And if every node with evidence is emptied, declared lost, or silent and missing from the registry, the reports equal those of a cluster that never had the change.
