# New calls delayed a gRPC write after a silence

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

On an idle channel with a round trip of 30 ms, a put beside a get every 10 ms took 0.75 s, and failed with a deadline of 0.5 s.

## Cause

[The wait for a backlog](bug-abandoned-gateway-write-applies-late.md) took all input for retransmitted, for up to 16 rounds.

## Fix

If the first round brings input, the node sends a ping, whose answer is behind all that TCP has queued. One more round lets a cancellation arrive that the answer has overtaken in the library. That put now takes 0.16 s.

## Test

`TestInputAfterAnAnsweredProbeIsNoBacklog`, `TestPeerProbeNeedsTheAnswerToANewPingBetweenFrames`.

## Cost

Such a write waits for three rounds of 1.25 round trips and 2 ms.

## What failed

A minimum of bytes for each round was rejected without a trial: a backlog of small segments can be as slow as new calls.
