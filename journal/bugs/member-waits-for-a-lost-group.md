# A controller member waited for a group that no longer existed

## Found by

The simulator: `random-rollbacks`, seed 1799572850020905 of release 0.4.0.

## Symptom

One member of five waited for "a peer of the group that has replaced its own" without an end, while the others had a leader.

## Cause

A recovery formed a group, and 0.15 s later all members returned to images of the earlier one, before any node had heard of the new one. A delayed message of the new group then reached one member.
It left the earlier group, and would join only the new one.

## Fix

Such a member forgets the later group if no peer and no recent node shows it, and a peer of an earlier group has a leader. A restart of the member has always had that effect.

## Test

`TestMemberRejoinsItsGroupIfTheLaterOneNoLongerExists`.
