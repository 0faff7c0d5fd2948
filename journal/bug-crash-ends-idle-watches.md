# A node's crash ended idle watches beside large writes

## Found by

An independent test of the core, by a model.

## Symptom

Beside 10 MB of puts a second to other keys, 114 of 200 idle prefix watches ended with `HISTORY_LOST` when a node was killed.

## Cause

An idle cursor advances every 4 s. The new owner's history was shorter than that.

## Fix

Every event raises its record's version or removes the record. Each copy now also keeps the names of recently removed keys, which large
values do not displace. A cursor below the history continues if no record of the watch is newer, and none was removed since.

## Test

`TestIdleWatchSurvivesAFailoverBesideLargeWrites` and `TestWatchBeyondTheHistoryMissesNoEvent`.

## Cost

4 MiB on a node, and one more copy of its key for each removal.

## What failed

The proof fails for a prefix of over 1,024 keys in a partition, beside tens of thousands of removals a second, and if the prefix changes before
the watcher returns. `TestIdleWatchGetsAnEventThatPrecedesItsReturnAfterAFailover` is an expected failure.

Checkpoints that follow the use of the history were rejected on paper. They multiply the responses to idle watchers on a busy node, and do not
cover the writes that the new owner takes while a watcher waits for a silent one.
