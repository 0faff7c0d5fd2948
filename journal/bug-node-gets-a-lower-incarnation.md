# After a majority loss, a starting node gets a lower incarnation and exits

## Found by

An independent test of the controller's recovery, by a model.

## Symptom

The surviving controller member lacked a restart of a node, which was down during the recovery. At its next start the node exited with status 6: "incarnation 30 supersedes 11".

## Cause

An incarnation is the revision of its registration. The leader skips the lost revisions only once every node has reported, which needs that registration. A peer still has the lost incarnation.

## Fix

None yet.

## Test

`TestNodeThatStartsAfterAMajorityLossGetsAHigherIncarnation` is an expected failure.

## Cost

None.

## What failed

Nothing was tried. Skipping the revisions before a registration conflicts with the reason for the wait: the owner of a partition that is about to be frozen must ignore its stale record.
