# After one idle period, all gRPC writes with a short deadline failed

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

With a round trip of 70 ms and a deadline of 250 ms, 750 of 750 puts failed after 1.5 s without calls.

## Cause

In [an unreleased fix](long-backlog-overwrites-later-write.md), only a complete wait of about four round trips ended a silence, and each write began its own.

## Fix

The connection keeps the number of each silence's ping. The answer ends the backlog, whether or not a write still waits. For HTTP, one wait continues in the background.

[One rule](../abandoned-writes.md) has since replaced the wait after a silence.

## Test

`TestGRPCBacklogEndsAlthoughNoWriteStillWaits`

## Cost

The first writes after a silence can still fail if their deadline is under three round trips.

## What failed

Nothing.
