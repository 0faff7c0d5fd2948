# `status` said that a zone could be lost, although its survivors did not reach each other

## Found by

An independent test of 0.4.0, by a model.

## Symptom

One link between z1 and z2 was down. `status` listed no problem, and gave `yes` for the loss of z3. After that loss, 5 to 13 of 120 keys were unreadable.

## Cause

`checkCopies` counted the copies that are in sync with the owner. A cut between two replicas does not show in that.

## Fix

The check answers `no` if the two survivors of a partition are cut. The new problem `replicas_cut` names the link, also in a cluster without zones. The cluster still counts as healthy, because every copy is in sync.

## Test

`TestCutBetweenTwoReplicasMakesTheOwnersZoneIndispensable`
