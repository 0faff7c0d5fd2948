# Two concurrent `--lost` commands removed two copies without `--force`

## Found by

An independent test of the recovery commands, by a model.

## Symptom

Two commands for members of one partition arrived within one commit, and both succeeded.

## Cause

The check read only the applied state, and nothing checked again when the command was applied.

## Fix

The call waits while another member has a proposed change. From cluster version 3 on, `Apply` also skips an unforced second loss.

## Test

`TestSecondOfTwoConcurrentLossesNeedsForce`, `TestApplySkipsAnUnforcedSecondLoss`.

## Cost

`NodeChange` has the new field `is_forced`.
