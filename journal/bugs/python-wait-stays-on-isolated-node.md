# A Python watch or lock wait stayed on an isolated node

## Found by

The project's own journal, by reasoning.

## Symptom

A wait on a node that answered pings, but reached no owner, got no event, grant or error.

## Cause

The node retries without a limit, and the client moved only after an error.

## Fix

Every 2 s the client reads the key of one silent wait through that node. If that fails twice while another node can read it, all waits on the node move.
An outage of the partition itself moves nothing, so waiters keep their order.

## Test

`test_watch_leaves_a_node_that_reaches_no_owner` and `test_lock_wait_leaves_a_node_that_reaches_no_owner`, with a proxy as that node.

## Cost

One read every 2 s for a client that waits. A node that is cut off from few of the waits' partitions is found later.
