# Subscriptions with old cursors cause failovers

## Found by

An independent test of the limits, by a model.

## Symptom

1,000 valid requests moved all partitions of a node. Sustained, they caused 2,000 epoch changes, and another tenant lost its leases.

## Cause

Each request of 3 KB produced a notification for every pair of prefix and partition, in a call that suspends all shards. Admission counted
only its prefixes.

## Fix

The node counts the pairs, events and notifications of the subscriptions that it starts in each 100 ms. Beyond a limit for the node, and a
quarter of it for a tenant, it answers `OVERLOADED`.

## Test

`TestSubscriptionsWithOldCursorsAreLimitedForEachCallerAndForTheNode`.

## Cost

Many prefix watches can take longer to resume after a failover.
