# After a short cut, timed-out gRPC writes overwrite later ones

## Found by

An independent test of the gateway's wait after a silence, by a model.

## Symptom

After a cut of 0.3 s at a round trip of 80 ms, up to 90 of 100 puts with a deadline of 1 s overwrote later values. 0.2.0 does so too.

## Cause

A silence below both the timeout and 1 s causes no wait, but TCP's slow start adds to the write's delay.

## Fix

None: the bug is open. A threshold of 200 ms would extend [the failures of periodic writers](bug-periodic-short-deadline-writes-fail.md), unless it also required evidence of a loss.

## Test

`TestGRPCWriteAfterAShortCutWaitsForItsCancellation`, an expected failure. It shows the cause in `checkWrite` with a fake clock and connection, not the symptom on a network.

## Cost

None.

## What failed

No fix was tried, for lack of time to test one.
