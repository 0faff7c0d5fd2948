# A restarted controller member does not rejoin the leader that it reaches

## Found by

An independent test of the changes since 0.2.0, by a model. No release had the bug.

## Symptom

Of five members, two were down, and the link between the two running followers was cut. One of those restarted with a valid marker.
The group then had no leader, and a dead owner was not replaced.

## Cause

The check that a member has not run on another directory needed direct replies from two others. A follower needs a link only to the leader.

## Fix

A member that has one reply and needs more asks for a relay. The receiver probes the other voters with the same round, and passes their
replies on. Each is still produced after the start, as the step `confirm_marker` of `spec/controller.pml` requires, so the rule is unchanged.

## Test

`TestMemberWithAValidMarkerRejoinsThroughOnePeer`, `TestRelayedReplyVoidsASupersededMarker`.

## Cost

Two fields in the members' messages. A member of an earlier release relays nothing.

## What failed

Letting the leader's reply stand for its majority was rejected on paper: without the restarted member, that leader steps down.
