# Waiting watchers get `HISTORY_LOST` for one large write

## Found by

An independent test of the store, by a model.

## Symptom

One put of 256 KiB gave over 4,000 of 5,000 waiting watchers `HISTORY_LOST`.

## Cause

Woken watchers are answered from the history, 2 MiB at a time. An event above the history's budget was dropped after 250 ms, whoever still
needed it.

## Fix

The history keeps the events that woken watchers have yet to read, for 5 s more, and up to 64 MiB beyond its budget. An event that needs 16
MiB of responses keeps the earlier events too. Each poll that reads one of them restarts the 5 s, for up to a minute.

A poll that its client sends again is a new one. It still gets `HISTORY_LOST` if its cursor had left the history before the event.

## Test

`TestWokenWatcherKeepsItsEventBeyondTheHistoryLimit`, `TestLargeEventForManyWatchersKeepsTheirEarlierCursorsValid` and `TestPollsForALargeEventExtendItsPinUpToALimit`.

## Cost

That memory.

## What failed

Keeping only the waking event still lost 700 to 3,000 watchers. Their responses came after the poll's deadline, so their clients polled
again, with cursors from up to 2 s before the event.

A fixed 5 s lost 603 of 1,000 relayed watchers of a 1 MiB put at 1 Gbit/s. Beyond [the relay's window](relays-displace-heartbeats.md), they have to poll again.

Still open: only the owner knows of the watchers, so a replica keeps such an event for 250 ms (`TestWokenWatchersGetALargeEventFromTheNextOwner`).
1,000 direct watchers of 1 MiB filled HTB's default queue at 1 Gbit/s. In 3 of 3 runs the owner counted as slow and handed over, and 365 to 439 watchers got
`HISTORY_LOST`. In a run with a queue of 1 MiB, neither happened. Pinning every large event on every copy was rejected on paper: unwatched writes would then
displace watched ones from [the node's 64 MiB](pinned-history-exceeds-memory.md), and no poll extends a replica's pin. The owner would have to replicate its pins.

## Outcome

The pins are gone. Every copy keeps [30 seconds of history](../push-streams.md), so `TestWokenWatchersGetALargeEventFromTheNextOwner` passes. Polls no longer extend that time to a minute.
The runs at 1 Gbit/s were not repeated.
