# One `accept-loss` jumped several times, and a later restore issued lower tokens

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The replacement nodes paused during the command, and the versions rose by 3 x 2^40. A restore passes only one such jump.

## Cause

Each epoch that superseded the first added the jump again, to a log that already had it.

## Fix

Each such epoch names the first. Its owner adds no jump if the adopted log has an entry of that epoch or a later one.

## Test

`TestSupersededLossEpochAddsNoSecondVersionJump`.

## Cost

`EpochInfo` has the new field `first_loss_epoch`. An owner of an earlier release ignores it.

## Outcome

Release 0.4.0 has [one floor and one delay](../recovery-floor-and-delay.md). A repeated jump to a floor adds only the time between the attempts, so `first_loss_epoch` is gone.
