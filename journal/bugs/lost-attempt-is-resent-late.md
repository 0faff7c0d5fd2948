# A lost attempt is resent after its timeout

## Found by

A review of changed test limits, by a model.

## Symptom

A Go client resends a lost attempt up to 10 ms after its timeout, and seldom a second later.

## Cause

It looks for lost attempts only after an outcome. If the outcome that shows the loss precedes the timeout, the call waits for a poll and its probe.

## Fix

**Open.** The probe also shows that the path works at that moment, which is worth more than the delay.

## Test

`TestLostAttemptIsResentAtItsTimeout` is an expected failure.

## What failed

The call's own timer resent it at the timeout. About two in five seeds of `TestSuccessiveCutsDelayNoCallForLong` then failed, with waits of over 30 s,
probably because resends into a cut used up the retry budget.

## Outcome

[Pings and staggered dials](../pings-and-route-subscriptions.md) resend an attempt about 200 ms after it was due, and only once its node has answered a ping. The test passes.
