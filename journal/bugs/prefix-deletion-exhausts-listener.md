# The deletion of a prefix took gigabytes in an etcd listener, or stopped its watches

## Found by

Two independent tests, by models.

## Symptom

- 150 watchers of a deletion of 20 MB took 3 GB. With 1,000, one had the events after 60 s.
- With a round trip of 60 ms, a deletion of 100 MB stopped every watch of the namespace, with no error.
- A watch with `prev_kv` got neither events nor an error after a deletion of 210 MB.

## Cause

Previous values counted for every watch, so each stream overflowed, and read the whole revision with those values from the owner, outside every bound.
One timeout covered all pages of a revision, after which the reader began again. A response above the node's buffers ended the stream, and the client resumed at the same revision.

## Fix

A watch counts and reads previous values only if it has asked for them, and the feed omits them above 8 MiB. Each page has its own timeout, and few watches read at a time.
A revision that no response holds is sent in fragments, or ends the watch with a reason. See [the design](../etcd-watch-memory.md).

## Test

`TestWatchesWithoutPreviousValuesDoNotReadThem`, `TestPreviousValuesOfALargeDeletionArriveOrEndTheWatchWithAReason`, `TestGoClientGetsPreviousValuesThatNoResponseHolds`
