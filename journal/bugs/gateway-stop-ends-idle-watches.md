# A planned stop of a node ended its idle HTTP and gRPC watches

## Found by

An independent test of the clients, by a model.

## Symptom

Beside 1 MB of puts a second to other keys, a Python watch that had waited for 25 s got `HISTORY_LOST` when it resumed on another node. 0.2.0 does so too.

## Cause

The gateway sent an idle watch's cursor only every 30 s, and not at its shutdown. The other writes had displaced that position.

## Fix

It sends the cursor before the error of a shutdown.

Still open: that cursor is [up to 4 s old](crash-ends-idle-watches.md), so 4 MB of puts a second to one partition ended 15 of 16 watches.
A wait for the next poll was not tried. After a crash, the cursor is up to 30 s older.

## Test

`TestIdleWatchSendsItsCursorAtShutdown`. The original case passes on real processes.
`TestCursorAtShutdownFollowsTheLatestWrite` and `TestIdleWatchSendsItsAdvancedCursor` are expected failures.

## Cost

One response for each watch at a shutdown.

## What failed

Sending an advanced cursor every 2 s. One was then lost early in every network cut, and [TCP's backoff](lost-ping-stalls-connection.md) stalled the connection.
In an independent test by a model, a renewal took 13 s after a cut of 16 s, and 4 of 4 holders passed their deadline. The change was undone.

## Outcome

With [push streams](../push-streams.md), a shutdown asks the owners for their progress before it sends the cursor. An advanced cursor is sent after 5 s, or 15 s if it is long,
except on a connection that carries leases, where the backoff above would return. Both expected failures pass.
`TestIdleWatchSendsOnlyKeepalivesOnALeaseHoldersConnection` checks the exception; the cut itself was not repeated.
