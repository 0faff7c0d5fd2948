# A UDP session of the Go client ignores a lower MTU

## Found by

An independent test of tickets, by a model.

## Symptom

Reads of about 2,000 bytes time out, for up to 9 hours.
Trigger: The path's MTU falls below 1,428 while the session exists, as when a route changes to a tunnel.

## Cause

Only the join tests the path. Pings and small answers still pass, so `markHeard` cancels every probe.

## Fix

**Open.** Proposed: Send an attempt over TCP after two losses, and join again with 1,200 bytes. Or always use that size, as Java does.

## Test

`TestReadIsServedAfterThePathMTUHasFallen` is an expected failure.
