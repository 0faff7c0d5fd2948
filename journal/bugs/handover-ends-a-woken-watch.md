# A handover ended a watch whose response was unsent

## Found by

An independent test of the node, by a model.

## Symptom

If other keys' writes had displaced the history during a poll, a move, stop or split ended about 1 in 1,000 waiting watches with `HISTORY_LOST`.

## Cause

After its event or its timeout, a poll's response waits for the confirmation of the epoch. If the epoch ended first, a `REDIRECT` replaced the response.
Only the redirects of parked polls had a cursor, so the client asked the new owner from the start of its poll.

## Fix

The queued response keeps the cursor that its poll had when it was woken, and the redirect carries that.
It is below the response's first event. The response's own `commit_version` would skip the unsent events.

## Test

`TestRedirectOfATimedOutWatchHasItsCursor`, `TestRedirectOfAWokenWatchHasACursorBelowItsUnsentEvent`

## Cost

8 bytes for each queued response.

## What failed

Nothing.
