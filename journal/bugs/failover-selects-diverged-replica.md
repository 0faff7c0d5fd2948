# A failover selected a replica that was known to differ

## Found by

An independent test of clients' histories, by a model.

## Symptom

A bit flipped in one append. `status` reported the replica, and it still became the owner and gave wrong answers.

## Cause

The choice of a successor ignored hash mismatches.

## Fix

A replica that alone differs from the owner is the last candidate with a copy. It is selected only if no other member can take over.

Below cluster version 3, a restart of that replica erases its mismatch. The leader therefore remembers the last outliers, and prefers an equally advanced member to them.
That memory blocks only [balancing](restarted-diverged-replica-becomes-owner.md), because a cured node of 0.2.0 reports no match that could clear it.

## Test

`TestFailoverAvoidsTheReplicaThatDiffers`, `TestLeaderRemembersARestartedDivergedReplicaBelowClusterVersion3`.
A new leader lacks the memory: `TestFailoverAvoidsARestartedDivergedReplicaBelowClusterVersion3` is an expected failure.

## Cost

None.

## What failed

No complete fix exists below cluster version 3. The leader may run 0.2.0, which ignores mismatches when it selects a successor, and which would omit a record of them from its state and snapshots.

## Outcome

Servers no longer serve below cluster version 3, so the leader's memory is deleted. A diverged copy is now [excluded](../diverged-successor.md), and not only ranked last.
`TestFailoverAvoidsARestartedDivergedReplica`, `TestDivergedReplicaNeverBecomesTheOwner`.
