# A gap in a backlog started abandoned gRPC writes

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

100 puts of 300 bytes timed out in a network cut. After it, all of them overwrote their caller's later writes.

## Cause

One round trip without readable input counted as the end of the backlog. With F-RTO, Linux's default, a sender follows its first retransmission with new segments, so readable input pauses for two. A longer path or a further loss has the same effect.

## Fix

For gRPC, only the answer to a ping that was sent after a silence ends its backlog. If other calls' frames or another silence precede that answer, a second ping follows, because cancellations can be behind the answer.

For HTTP, a round trip with an out-of-order segment does not end the wait.

[One rule](../abandoned-writes.md) has since replaced the wait after a silence.

## Test

`TestGRPCWriteAfterASilenceNeedsTheAnswerToANewPing`, `TestAnswerBehindAFullSocketOrASilenceNeedsASecondPing`

## Cost

After a silence, a gRPC write does not start while its client is paused or receives nothing.

## What failed

HTTP stayed open for [a longer path or a further loss](lost-close-starts-abandoned-http-write.md). HTTP/1.1 has no ping, and `net/http` gives a handler none for HTTP/2. A longer wait was rejected without a trial: it delays every write after a silence, and a longer gap defeats it.
