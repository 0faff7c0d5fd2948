# `safe-to-stop --wait --whole-zone` never returns for two controller members

## Found by

An independent test of zones, by a model.

## Symptom

It repeats a rejection that no state can end.
Trigger: The controller has five members, and the zone has two of them.

## Cause

`listZoneMembers` always names both members, `checkCluster` always rejects two, and `repeatStopCheck` retries that.

## Fix

The rejection of two controller members comes before the other checks, and ends a wait with exit status 3. Its message has the command for the zone without its second member.
Omitting that member silently was rejected: a script would then stop the whole zone after a check that has not covered it.

## Test

`TestWaitForAZoneWithTwoOfFiveControllerMembersEnds`.
