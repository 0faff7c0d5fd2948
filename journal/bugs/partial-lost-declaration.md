# A failed `controller remove --lost` left a follower ignoring a live voter

## Found by

An independent test of the controller, by a model.

## Symptom

`status` said healthy and `safe-to-stop` approved the leader, after whose stop the two running voters elected nobody.

## Cause

The command declared the loss on one member after another. Followers do not hear each other, so their check always passed, and only the leader then refused.

## Fix

Every survivor checks the declaration before any stores it, the leader first, and a leader that does not answer ends the command.
Members tell each other whom they ignore, so the leader shows that member as `lost`, and neither `safe-to-stop` nor a removal counts on it.

## Test

`TestFollowerStoresNoDeclarationThatTheLeaderRejects`, `TestLeaderShowsAMemberThatOnlyAFollowerHasDeclaredLost`.

## Cost

A new group operation, which the command skips for members of an earlier release.
