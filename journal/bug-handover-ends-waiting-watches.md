# A handover ended a client's waiting watches

## Found by

An independent test of the node, by a model.

## Symptom

If other keys' writes had just displaced the history, a handover ended all but one of a Go client's watches in that partition with `HISTORY_LOST`.

## Cause

The old owner redirects each watch with a later version. The first redirect made the client resend all calls of the route, and it ignored the others.

## Fix

The redirect of a replaced attempt still advances its watch, unless the client has missed a response before it.
If the current attempt then gets `HISTORY_LOST`, the client repeats it from that version.

## Test

`TestRedirectOfASupersededAttemptAdvancesItsWatch`, `TestRedirectAfterAMissedResponseDoesNotAdvanceItsWatch`

## Cost

One more round trip in that case. A watch still ends if `HISTORY_LOST` arrives first: `TestWatchSurvivesAHandoverWhoseRedirectArrivesLate` is an expected failure.
Delaying that error until the old owner has answered was not tried.

## What failed

Nothing.
