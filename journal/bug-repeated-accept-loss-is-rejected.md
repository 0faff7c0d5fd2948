# A repeated `accept-loss` was rejected although it had applied

## Found by

An independent test of the operator's tools, by a model.

## Symptom

From 2 s after the recovery, a repetition of the call got "has lost no acknowledged write".

## Cause

The controller recognized a repetition only while the new epoch was starting.

## Fix

The call succeeds without a change while the epoch that accepted the loss serves. After a further epoch, it is still rejected.

## Test

`TestRepeatedAcceptLossSucceedsWithoutAChange`

## Cost

None.

## What failed

Nothing.
