# Abandoned gRPC writes in a long backlog overwrote later ones

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

A channel with a round trip of 30 to 80 ms was cut while 100 puts of 4 KB timed out. After the cut, 12 to 98 of them overwrote their caller's later writes.

## Cause

The cancellations are at the end of the backlog. [The wait for it](abandoned-gateway-write-applies-late.md) applied only for 250 ms after the silence, and started its write after at most 1 s.

## Fix

A silence counts until a wait has seen the backlog's end. Only [the answer to a ping](new-calls-delay-a-grpc-write.md) shows that end for gRPC. Without it, the write fails at its timeout.

[One rule](../abandoned-writes.md) has since replaced the wait after a silence.

## Test

`TestGRPCWriteAfterASilenceNeedsTheAnswerToANewPing`

## Cost

The first write after a silence waits even if reads have preceded it. On an overloaded node, a gRPC write can wait over 1 s for that answer.

## What failed

At first [a wait ended with its call](short-deadline-writes-never-recover.md).

A wait also ended a silence that had begun during it, whose backlog can follow the answer to the ping. That silence now needs its own wait.
