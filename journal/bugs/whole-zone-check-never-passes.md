# `safe-to-stop --wait --whole-zone` never returns for two controller members

## Found by

An independent test of zones, by a model.

## Symptom

It repeats a rejection that no state can end.
Trigger: The controller has five members, and the zone has two of them.

## Cause

`listZoneMembers` always names both members, `checkCluster` always rejects two, and `repeatStopCheck` retries that.

## Fix

**Open.** Proposed: Make that rejection final.

## Test

`TestWaitForAZoneWithTwoOfFiveControllerMembersEnds` is an expected failure.
