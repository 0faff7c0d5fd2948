# A periodic gRPC writer with a short deadline fails every time

## Found by

An independent test of the gateway's wait after a silence, by a model.

## Symptom

With 10 puts after each 1.3 s of idle time, a round trip of 100 ms and a deadline of 0.3 s, 120 of 120 failed. None fails in 0.2.0.

## Cause

Each burst follows a silence, so it [waits for two pings](bug-long-backlog-overwrites-later-write.md), and a single put for one.

## Fix

None: the bug is open. Without the wait, abandoned writes would overwrite later ones, which is worse.

## Test

`TestGRPCWritesAfterAnIdlePeriodMeetAShortDeadline`, an expected failure. It shows the cause in `checkWrite` with a fake clock and connection, not the symptom on a network.

## Cost

None.

## What failed

No fix was tried, for lack of time to test one.
