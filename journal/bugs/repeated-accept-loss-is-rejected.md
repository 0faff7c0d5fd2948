# A repeated `accept-loss` was rejected although it had applied

## Found by

An independent test of the operator's tools, by a model.

## Symptom

From 2 s after the recovery, a repetition of the call got "has lost no acknowledged write".

## Cause

The controller recognized a repetition only while the new epoch was starting.

## Fix

The command reads the epoch first. After a rejection it reads it again, and goes on if it has jumped.
The controller takes a call for a repetition only while that epoch starts, and its owner's process is registered.

## Test

`TestRejectedRepetitionOfAnAppliedAcceptLossSucceeds`, `TestAcceptLossIsRejectedAfterALaterRecoverableLoss`, `TestSecondLossIsAcceptedIfTheCallPrecedesTheReports`.

## Cost

One or two more calls.

## What failed

The first fix let every call succeed while that epoch served. A second test got exit status 0 after a later, recoverable loss.
