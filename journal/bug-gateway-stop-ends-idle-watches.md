# A planned stop of a node ended its idle HTTP and gRPC watches

## Found by

An independent test of the clients, by a model.

## Symptom

Beside 1 MB of puts a second to other keys, a Python watch that had waited for 25 s got `HISTORY_LOST` when it resumed on another node. 0.2.0 does so too.

## Cause

The gateway sent an idle watch's cursor only every 30 s, and not at its shutdown. The other writes had displaced that position.

## Fix

It sends a cursor that has advanced every 2 s, and before the error of a shutdown. Above 500 watches the interval grows, up to 30 s, so that a node
checks at most 250 further cursors a second. After a crash, that interval adds to [the age of an idle cursor](bug-crash-ends-idle-watches.md).

## Test

`TestIdleWatchSendsItsAdvancedCursor`, `TestOneOfManyWatchesSendsItsCursorAtShutdown`. The original case passes on real processes.

## Cost

Up to 250 more responses a second on a node, and one for each watch at its shutdown.
