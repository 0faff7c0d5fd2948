# A zone's loss overloaded the healthy peers of slow nodes

## Found by

[A run at full size](../target-size.md#where-the-time-goes-with-the-changes-of-050).

## Symptom

84,278 calls failed in the 10 s after the loss. Two survivors had queues of 2.3 s.

## Cause

A failover avoided slow and limited nodes at any price. Those two survivors gained 19 and 14 partitions, where the mean was 5.5.

## Fix

A failover weighs the candidates' capacities. [The journal](../relief-at-full-size.md#the-zones-loss) has the trace, the options and the costs.

## Test

`TestFailoverOfAZoneOverloadsNoPeerOfSlowNodes`.
