# The Go client holds reads on a path that has become longer

## Found by

[An independent test](../promise-record.md#attempts-to-break-new-mechanisms), by a model.

## Symptom

After the round trip of an open connection had risen by 100 ms, concurrent reads took 161 ms instead of 125, for as long as the connection lasted.

## Cause

The window took a latency less its lowest value ever for a queue.

## Fix

The base rises to the lowest sample of 5 s, if the mean of those samples is within an eighth of that rise, and none was lost.
A plain windowed minimum was rejected without a trial: at a packet limit the holds keep a standing queue, which would raise the base in each period until they ended.

## Test

`TestWindowTellsALongerPathFromAQueue`. The finder's run on real processes was not repeated.
