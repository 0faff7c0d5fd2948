# An idle prefix watch loses its history when it subscribes again

## Found by

An independent test of watches, by a model.

## Symptom

On 3 healthy nodes with 256 partitions, beside 1 MB of puts a second to one other key, 17 of 20 idle prefix watches of Go clients ended with
`HISTORY_LOST` within 11 s over a round trip of 300 ms. In release 0.2.0, 18 did. Over 100 ms, none did.
Pauses of the client, of 1 s in each 1.9 s, ended 6 or 7 of 20. A slow link that 100 to 200 watches shared ended some in 13 of 43 runs.

## Cause

A subscription ends after its last checkpoint, or when the client merges it. Its successor starts from that checkpoint's versions, which only
`historyGracePeriod` (250 ms) protects once the history exceeds its budget. `notifyOfHistory` finds them below the floor, and the `WATCH` that
follows gets `HISTORY_LOST`. `maxMergeAge` counts from the checkpoint's arrival, so it omits the time in transit and in queues.

## Fix

None was tried. The watch ends explicitly, and misses nothing silently.

## Test

`TestIdleWatchKeepsItsHistoryOverALongRoundTrip` is an expected failure, and `TestIdleWatchKeepsItsHistoryOverAShortRoundTrip` is its control.
No test shows the pauses or the merges over a slow link.

## Cost

None.

## Outcome

[Push streams](../push-streams.md) are never renewed or merged, so a watch is never between two requests while it keeps up. `TestIdleWatchKeepsItsHistoryOverALongRoundTrip` passes.
