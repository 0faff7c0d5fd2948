# A sweep overtook current etcd watches

## Found by

An independent test, by a model.

## Symptom

Without any fault, a compaction canceled current watches, or dropped their `prev_kv`:

1. With `--retain-revisions 10` and 1,400 puts a second, an idle watch was canceled 2 to 6 times in 20 s.
2. Under that load, 17 of 270 watches without a start revision were canceled as they started.
3. After the deletion of 1,000 values of 20 KB and a compaction, about half of their 1,000 watches lost `prev_kv` or the event.

## Cause

1. The sweep's delay counted from the first pending compaction, and the sweep used the last one, which so had no delay.
2. The feed could pass the head that a new watch had read. The watch was then behind, and not allowed to read compacted events.
3. Each of those watches reads the large revision from the owner, and the sweep began after 500 ms, whatever was unread. A read at the sweep's floor also omitted previous states that were still stored.

## Fix

The timer's record stores the compact revision at its start, and the sweep stops there. The owner also remembers, in memory, the lowest compacted revision that a current watch has read since then, and stops before it. Either restarts the timer.
A watch that starts after the head counts as current. A current watch gets each previous state that is still stored.

So a sweep passes no revision that a current watch reads at least every 500 ms. Two bounds protect the writers: ten deferrals, and a free quarter of the quota. Beyond them, a watch is canceled as compacted, or lacks the previous states of the compact revision, as a slow watch in etcd is.
Under continuous compaction, up to 1 s of history now waits for its sweep instead of 0.5 s, and up to 11 s beside a slow watch. An owner of 0.4.0 ignores the timer's value.

Rejected without a trial: a registration of each listener's position, which needs a protocol change and an expiry; and previous values in the feed, which a stream's queue of 8 MiB would drop again.

## Test

`TestEachCompactionHasTheWholeSweepDelay`, `TestSweepWaitsForTheReadsOfCurrentWatchesWithinBounds`, `TestNewWatchSurvivesACompactionDuringItsCreation`.
