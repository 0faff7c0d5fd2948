# Behind a load balancer, a Python `lock` of a free key takes 11 s

## Found by

An independent test of the clients, by a model.

## Symptom

After one node's isolation, `lock` takes 10.9 s. With the nodes as endpoints, it takes 6.8 s.

## Cause

Each connection detects the isolation by itself: that for waits in 7 s, and then that for leases, at the first renewal, in 4 s.

## Fix

None. The bug is open.

## Test

`test_lock_leaves_an_isolated_node_behind_a_load_balancer_within_10_seconds`, an expected failure.

## Cost

None.

## What failed

Searches for the other connections, started when that for waits is replaced, gave 9.9 s. The check of waits can start up to 1 s later than in that run, so the limit of 10 s
would still be exceeded. A replacement without probes was not tried: the balancer can assign a working connection's successor to the isolated node.
