# A partition whose failover the controller has lost needs `accept-loss`

## Found by

An independent test of the operator's tools, by a model.

## Symptom

Two of three members lost their disks, and the third lacked a failover. After the new owner's restart, the partition stayed `partition_unverified` with three intact copies.
`accept-loss` ended that, and the last write was present. Release 0.2.0 recovers unaided, but [can start a second owner](former-members-report-first.md).

## Cause

The former owner has no entry of the lost epoch. `hasPartlyKnownEpoch` cannot tell that from its replacement by a node whose registration was lost too.

## Fix

None: the bug is open.

## Test

`TestPartitionWhoseFailoverWasLostServesAfterARestart`, an expected failure.

## What failed

Without the comparison of the members' last epochs, the partition recovers. But a seal could then count a former member, and miss the quorum of the lost epoch.
A safe fix needs each copy to store its epoch's members, which changes the disk format.

## Outcome

Fixed by [epoch records](../epoch-records.md): the controller adopts the lost changes from the nodes, and the frozen and unverified states are deleted.
`TestPartitionWhoseFailoverWasLostServesAfterARestart` passes.
