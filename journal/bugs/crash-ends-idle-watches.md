# A node's crash ended idle watches beside large writes

## Found by

An independent test of the core, by a model.

## Symptom

Beside 10 MB of puts a second to other keys, 114 of 200 idle prefix watches ended with `HISTORY_LOST` when a node was killed.

## Cause

An idle cursor advances every 4 s. The new owner's history was shorter than that.

## Fix

None yet. The watch ends explicitly, and misses nothing silently.

## Test

`TestIdleWatchGetsAnEventThatPrecedesItsReturnAfterAFailover` is an expected failure.

## Cost

None.

## What failed

Each copy kept 4 MiB of names of removed keys, and a cursor below the history continued if none of its up to 1,024 records was newer or removed.
All 200 watches then survived. But a `SUBSCRIBE` made that check for each pair of prefix and partition, with all shards suspended. In an independent
test by a model, 256 idle watches of 450,000 keys caused 1,943 epoch changes in 20 s. That was worse than the bug, so the change was undone.
A second attempt must bound the records that one `SUBSCRIBE` examines. It would still not cover a prefix that changes before the watcher returns.

Checkpoints that follow the use of the history were rejected on paper. They multiply the responses to idle watchers on a busy node, and do not
cover the writes that the new owner takes while a watcher waits for a silent one.

## Outcome

Every copy now keeps [30 seconds of history](../push-streams.md), and an idle cursor is at most 2 s old. `TestIdleWatchGetsAnEventThatPrecedesItsReturnAfterAFailover` passes.
A watch still ends if the writes between its last cursor and its return exceed 52 MiB on a node.
