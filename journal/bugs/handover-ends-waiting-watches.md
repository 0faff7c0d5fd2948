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
If `HISTORY_LOST` arrives first, the watch waits for the redirect until the old owner's timeout, counted from the replacement, and then repeats its attempt.
Only a redirect advances the version, so the wait can skip no event.

## Test

`TestRedirectOfASupersededAttemptAdvancesItsWatch`, `TestRedirectAfterAMissedResponseDoesNotAdvanceItsWatch`, `TestWatchSurvivesAHandoverWhoseRedirectArrivesLate`,
`TestLateRedirectAfterAMissedResponseDoesNotAdvanceItsWatch`, `TestWatchAwaitsARedirectOnlyForTheTimeoutOfItsOldOwner`

## Cost

One more round trip in that case. After a failover, `HISTORY_LOST` is reported up to one timeout later, which is about 250 ms on a fast network.
A redirect that is lost or later than that still ends the watch, as the old owner's crash would.

## What failed

Nothing.
