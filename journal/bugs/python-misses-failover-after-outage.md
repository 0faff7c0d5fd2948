# The Python client missed a failover soon after its own outage

## Found by

An independent check of all promises, by a model.

## Symptom

Calls failed after 15 s, although their partition had a new owner. [The record](../promise-record.md#the-python-client-misses-a-failover) has the runs.

## Cause

The client's earlier outage had marked every node as failed for 30 s. So each query for routes started a dial and waited for it, and by then another dial was due.

## Fix

A query waits for a dial only if the best node has failed in the last 2 s. An endpoint that a route names is no load balancer, so it is no longer dialed again while it responds.
We did not repeat the recorded episodes.

## Test

`test_query_waits_for_no_dial_long_after_its_node_has_failed`
