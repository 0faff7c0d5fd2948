# A UDP session of the Go client ignores a lower MTU

## Found by

An independent test of tickets, by a model.

## Symptom

Reads of about 2,000 bytes time out, for up to 9 hours.
Trigger: The path's MTU falls below 1,428 while the session exists, as when a route changes to a tunnel.

## Cause

Only the join tests the path. Pings and small answers still pass, so `markHeard` cancels every probe.

## Fix

The client joins with 1,200 bytes, and never sends more. It raises the size of the node's packets only after a probe, and lowers it when three checks in a row
lose their large answer but not their small one. [packet-rate.md](../packet-rate.md#the-paths-mtu) has the design. Java always uses 1,200 bytes, and Python uses TCP.

A Go client of 0.4.0 keeps the fault. With a node of 0.4.0, a new client's responses come in packets of 1,200 bytes instead of 1,400.

## Test

`TestReadIsServedAfterThePathMTUHasFallen` and `TestPacketSizeFollowsThePathMTU`.
