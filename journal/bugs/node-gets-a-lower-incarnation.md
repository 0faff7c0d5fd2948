# After a majority loss, a starting node got a lower incarnation and exited

## Found by

An independent test of the controller's recovery, by a model.

## Symptom

The surviving controller member lacked a restart of a node, which was down during the recovery. At its next start the node exited with status 6: "incarnation 30 supersedes 11".

If a node's first registration was lost, the next new node got its ID, and both ran with it.

## Cause

An incarnation is the revision of its registration. The leader skipped the lost revisions only once every node had reported, which needs that registration. A peer still had the lost incarnation.
A node's ID is its index in the registry.

## Fix

The leader skips lost revisions at once. A node's first registration after the loss waits until the leader has collected reports for 2 s, and has passed
their revisions and the incarnation on that node's disk. No new node registers while a process reports an unknown ID, and `status` names that process.

The skip had waited so that a serving owner would ignore the stale record of a partition that gets frozen. Freezing now keeps the record's revision.

## Test

`TestNodeThatStartsAfterAMajorityLossGetsAHigherIncarnation`, `TestNodeIDIsNotReusedWhileItsProcessRuns`, `TestOwnerIgnoresARecordThatIsFrozenAfterARegistration`.

## Cost

That wait, and one field in `Register`.

## What failed

The skip alone made the owner of a lost move delete its copy, which the third test shows.
The ID of a stopped node can still pass to another, which its peers take for a restart with an empty disk. Nothing is skipped if the members do not detect their loss.
In one run of that reuse on real processes, after three lost moves to the stopped node, every key kept its last value through a rolling restart.
`TestNodeIDOfAStoppedNodeIsNotReusedAfterAMajorityLoss` is the expected failure for the reuse.

## Outcome

From cluster version 4 on, a node's ID is a hash of its name, each leader skips a random number of revisions, and the leader adopts lost registrations from the nodes.
The expected failure passes. See [the decision](../controller-recovery.md).
