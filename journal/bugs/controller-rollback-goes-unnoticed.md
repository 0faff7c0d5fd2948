# A controller that had lost commits started a second owner

## Found by

An independent test of clients' histories, by a model.

## Symptom

Two of three members lost their disks, and the survivor had missed some moves. The former members sealed their old epoch, and served beside the real owner: two clients held one lease. After a missed split or restart, `status` gave wrong advice.

## Cause

The reports showed the loss, and the leader ignored what was ahead of its map.

## Fix

A report of an unknown child, or of a later epoch on a node that is no participant, commits a flag that freezes the partition. `status` advises a backup and a restore.
A report of any later revision ends the partition's exclusion. A later incarnation than the registry's gets its own remedy.

This detects, and repairs [only one lost split](lost-split-stops-a-partition.md): nodes order all records by Raft index, which the rolled-back log issues again. It also needs
[the report of a node with the evidence](former-members-report-first.md).

## Test

`TestPartitionWhoseChangeWasLostBeginsNoEpoch`, `TestExclusionWhoseEndWasLostEndsAgain`, `TestStatusNamesALostRegistration`.

## Cost

One lookup for each reported copy. A frozen partition does not fail over. Below cluster version 3, which first ignored the evidence, the flag is only in the leader's memory.
A new leader then needs the report again.
