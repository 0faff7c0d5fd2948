# Above 2,048 partitions, forwarded calls waited over 20 s after a failover

## Found by

An independent test of the controller, by a model.

## Symptom

A node without copies of the failed partitions learned 10 routes a second for each root.

## Cause

It asked for one stale route at a time, and limited its queries by root.

## Fix

It asks for 16 routes, and limits its queries by partition. The limit of 160 queries a second for each node stays.

## Test

`TestForwardedCallsFollowAFailoverWithoutASharedMap`.

## Cost

The controller's answers to these queries are larger.
