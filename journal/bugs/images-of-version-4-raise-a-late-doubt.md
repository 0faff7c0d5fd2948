# A former owner serves after a rollback to images of version 4

## Found by

An independent test, by a model, on real processes.

## Symptom

The cluster is at version 5, and the controller returns to images from version 4. One member registers with an empty disk, and then reaches a former owner while neither reaches the controller.
The two serve a stale read and acknowledge a write, and an earlier acknowledged write is lost. If either reaches the controller, the former owner's report comes first, and nothing is lost (8 of 8 runs).

## Cause

The leader raises a [doubt](../doubt.md) only once a node shows version 5, which an empty one cannot. That node registers with the doubt 0, which the former owner's epoch has too, so its copy becomes `current`.

## Fix

None. These were considered, and not built:

- An unproven leader of version 4 could give a restarted node another doubt than 0. But no epoch of version 4 can carry that doubt, so after a power loss of all machines no copy would become `current`.
- It could hold the registration of an empty node until that node's peers have reported. That misses an old disk, and a cluster at version 4 would wait beside an absent node.

The manual tells operators to discard the controller's images after the upgrade.

## Test

`TestEmptiedMemberLearnsOfADoubtAfterARollbackToVersion4`, an expected failure. It shows the registration without a doubt. The simulator has no cluster of version 4, so it does not show the lost write.
