# A compaction after a large deletion ended a current watch with `prev_kv`

## Found by

An independent test, by a model, on real processes.

## Symptom

A client deleted 20 MB and compacted at once. An idle watch of one of the keys got its event without `prev_kv`, or was canceled as compacted. No release had this bug.

## Cause

Above 8 MiB of previous values the feed omits them, and the watches that need them read from the owner. Only the feed's reads accepted compacted events that are not yet swept.

## Fix

A watch that was current when the feed dropped its queue sets `accepts_compacted` too. A new watch that starts below the compaction is still canceled. Like the feed, the watch had only the 500 ms until the sweep, which [was too short](sweep-overtakes-current-etcd-watches.md).

## Test

`TestCompactionAfterALargeDeletionLeavesACurrentWatchItsEvent` fails without the fix.
