# A periodic gRPC writer with a short deadline failed every time

## Found by

An independent test of the gateway's wait after a silence, by a model.

## Symptom

With 10 puts after each 1.3 s of idle time, a round trip of 100 ms and a deadline of 0.3 s, 120 of 120 failed. None fails in 0.2.0.

## Cause

Each burst follows a silence, so it [waits for two pings](long-backlog-overwrites-later-write.md), and a single put for one.

## Fix

Under [one rule](../abandoned-writes.md), a burst below 8 KiB needs one ping. A deadline under four round trips starts periodic pings, and later writes need no wait. The trial has no failure. With a round trip of 60 ms and a deadline of 100 ms, the first of 12 writes fails, instead of all.

## Test

`TestGRPCWritesAfterAnIdlePeriodMeetAShortDeadline`, `TestScheduledPingsAreBounded`. `TestFirstWriteAfterAnIdlePeriodNeedsOneRoundTrip` is an expected failure.

## Cost

Up to 40 pings a second on such a connection, and 5,000 on a node.

## What failed

The first write stays open, and with HTTP each one after an idle period: [nothing proves its age](../abandoned-writes.md#what-no-rule-can-do).

So does each one behind nginx's `grpc_pass`: 10 of 10 fail with a round trip of 60 ms and a deadline of 110 ms. nginx probably closes an idle upstream connection at a ping. A build without the periodic pings failed as often, since each write then waits for its own. Only an unconfirmed start would meet that deadline.

## Outcome

[Write permits](../write-permits.md) removed the probes. `TestFirstWriteAfterAnIdlePeriodNeedsOneRoundTrip` passes on a connection that lets nothing but the write through.
