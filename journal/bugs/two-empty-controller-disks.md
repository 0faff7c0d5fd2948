# Two empty controller members of five rolled the map back

## Found by

An independent test of the recovery commands, by a model.

## Symptom

Two members returned empty while the leader was paused. They elected a member that lacked the end of an exclusion, and a stale replica sealed alone.

## Cause

Each counted the other's report toward the three that a recovery needs, although both had been in the same majority.

## Fix

A member remembers an empty or damaged directory until its log has reached its floor, and says so in its reports. Another such member counts
that report only if every voter has answered. `spec/controller.pml` checks this under `TWO_EMPTY`.

## Test

`TestTwoEmptyMembersOfFiveWaitForTheLastCopy`.

## Cost

Two such members wait for every other voter. So do the five members of a new cluster, until their first recovery.
