# An idle client's lock calls were granted out of order

## Found by

An independent test of the gateway, by a model.

## Symptom

At a round trip of 300 ms, five Python `lock` calls, 100 ms apart, were reordered in 12 of 12 rounds. 0.2.0 kept their order.

## Cause

The calls waited for [the same probe](../abandoned-writes.md), woke together, and raced to the owner.

## Fix

A connection's `Lock` calls for one key pass the check in turn, separated by half the interval of their arrivals, up to 50 ms.
Each still passes the whole check last, so no further abandoned call can start.

Still open: calls 4 ms apart were reordered in 2 of 12 rounds (0.2.0: none), and so were calls 20 ms apart on a busy machine. Different connections are not ordered.

## Test

`TestLockCallsThatWaitForOneProbeStartInArrivalOrder`, and the expected failure `TestProbeWaitKeepsTheOrderOfCloseLockCalls`.

## Cost

Such a call starts later, by up to half of the first one's wait.

## What failed

Rejected without a trial: an exemption from the check lets an abandoned call take a free lock and publish its value.
A wait for the predecessor's ticket limits a connection to one waiter for each commit.

## Outcome

[Write permits](../write-permits.md) removed the wait for a probe, and the ordering that compensated for it. `TestLockCallsOfAnIdleConnectionStartAtTheirArrival` replaced the expected failure.
