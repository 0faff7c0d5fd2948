# After a large read on a slow link, writes were rejected at once

## Found by

An independent test of the gateway, by a model.

## Symptom

After 1 MB at 2 Mbit/s, 9 of 10 puts with a timeout of ten round trips failed.

## Cause

The wait for a probe ended half an estimated round trip before the deadline. The estimate still included the download's queue.

## Fix

The write waits until its deadline. The deduction follows the answer, and is at most half of that answer's age.

## Test

`TestWriteStartsIfItsProbeIsFasterThanTheEstimatedRoundTrip`

## Cost

Without an answer, the rejection comes half a round trip later.
