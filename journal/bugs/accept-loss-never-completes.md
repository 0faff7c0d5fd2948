# `accept-loss` never completed

## Found by

An independent test of the controller and of the recovery commands, by a model.

## Symptom

The controller began a new epoch every 2 s, if all three members were lost, or if the new owner was a former member with a longer log than the survivor.

## Cause

The seal was evaluated only on a reply, and none can come from lost members. A new owner that was no member did not count its own log, and could not truncate its committed entries.

## Fix

In an epoch that accepts loss, such an owner starts from its own log, and evaluates the seal at once. Its copy counts toward no other rule of the seal.

## Test

`TestLossOfEveryMemberIsAccepted`, `TestAcceptedLossAdoptsTheLongerLogOfALearner`.

## Cost

None.
