# New calls delayed a gRPC write after a silence

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

On an idle channel with a round trip of 30 ms, a put beside a get every 10 ms took 0.75 s, and failed with a deadline of 0.5 s.

## Cause

[The wait for a backlog](abandoned-gateway-write-applies-late.md) took all input for retransmitted, for up to 16 rounds.

## Fix

The node sends a ping, whose answer is behind all that TCP has queued. [A second ping](gap-in-a-backlog-starts-abandoned-writes.md) lets a cancellation arrive that the answer has overtaken in the library.

[One rule](../abandoned-writes.md) has since replaced the wait after a silence.

## Test

`TestAnswerBehindAFullSocketOrASilenceNeedsASecondPing`

## Cost

Such a write waits for two round trips.

## What failed

A minimum of bytes for each round was rejected without a trial: a backlog of small segments can be as slow as new calls.
