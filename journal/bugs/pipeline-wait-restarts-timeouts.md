# A wait in a `Pipeline` restarted the timeouts of the messages behind it

## Found by

An independent test of the gateway's wait after a silence, by a model.

## Symptom

Eight renewals with a value and a `timeout_ms` of 1000 reached a node just before a cut of 3 s. Seven started after it, and overwrote acknowledged values.

## Cause

A message got the arrival time of the connection's latest read when the handler received it. Since [an unreleased fix](long-backlog-overwrites-later-write.md), the handler can wait for the answer to a ping, while gRPC buffers the later messages.

## Fix

The connection follows the message boundaries in a `Pipeline`'s DATA frames, and records the arrival time of each message's first byte.

## Test

`TestPipelineMessageExpiresBehindAWaitingCall`, `TestMessageHasTheArrivalTimeOfItsFirstByteInAnyFraming`

## Cost

Up to 32 bytes for each buffered message. The effect on speed was not measured.

## What failed

Nothing.
