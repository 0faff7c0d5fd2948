# Behind a load balancer, a Python client stayed on an isolated node

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

Every read failed and the lease expired, although new connections to the only endpoint reached a working node.

## Cause

The node answered pings, so the connection stayed open.

## Fix

The search, and the check of silent waits, also probe up to three new connections to the same endpoint. One that reads the key replaces
the old connection, if that fails a second read.

## Test

`test_call_leaves_an_isolated_node_behind_a_load_balancer`

## Cost

While calls fail in a partition's outage, each search opens one to three short connections. A replacement fails the attempts in progress.
