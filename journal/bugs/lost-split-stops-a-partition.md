# A partition whose split the controller had lost never served again

## Found by

The project's own journal: [the detection of a rollback](controller-rollback-goes-unnoticed.md) left this case.

## Symptom

Two of three members lost their disks, and the third lacked a split. After a restart of the owner, the partition stopped for good with three intact copies.
`status` and `accept-loss` still advised a backup, which then fails.

## Cause

A frozen record had no way back but to empty every copy.

## Fix

The controller replaces the record by its two children if all three members report whole copies of both, with entries of the same lost epoch,
and no other node has shown one. The children then lack only epochs among the same members, like a record that has lost a failover.
The step begins no epoch, and the next seal has the usual rules. No model covers the loss of a majority.

The members must have restarted, because a node ignores a record whose revision is below one that it knows. `status` also has the remedy for the other cases.

## Test

`TestPartitionWhoseSplitWasLostServesAfterARestart`, `TestLostSplitIsNotRecoveredBesideAFurtherChange`. On real processes, no write was lost
after a rolling restart, a crash of all nodes, or a loss of their markers that followed lost handovers.

## Cost

One field in a command of cluster version 3.

## What failed

A lost move stays frozen: no report names the members of a lost epoch, and a former member or a learner has a copy too.
Several lost splits stay frozen as well, since each would need its own check. `TestPartitionWhoseMoveWasLostServesAfterARestart` is the expected failure.

If both disks return as old images, the members [do not detect the loss](former-members-report-first.md). While the present members of a partition are cut off, its former ones then serve beside the owner.
`TestFormerMembersDoNotServeAfterARollbackToOldImages` is the expected failure. It models the images as a rollback that leaves the map verified.

## Outcome

Fixed by [epoch records](../epoch-records.md): the controller adopts the lost changes from the nodes, and the frozen and unverified states are deleted.
`TestPartitionWhoseMoveWasLostServesAfterARestart` and `TestFormerMembersDoNotServeAfterARollbackToOldImages` pass.
