# Behind a load balancer, a Python `lock` of a free key took 11 s

## Found by

An independent test of the clients, by a model.

## Symptom

After one node's isolation, `lock` took 10.9 s. With the nodes as endpoints, it took 6.8 s.

## Cause

Each connection detected the isolation by itself: that for waits in 7 s, and then that for leases, at the first renewal, in 4 s.

## Fix

If a check of the waits lasts 2 s while a `lock` waits, the search for the connection for leases starts, with its usual probes. Both detections then overlap, and the test takes 7.3 s.

## Test

`test_lock_leaves_an_isolated_node_behind_a_load_balancer_within_10_seconds`

## Cost

A timer thread for each such check. While a lock waits in a partition's outage, the client opens a few more connections for probes in each check.

## What failed

Searches for the other connections, started when that for waits is replaced, gave 9.9 s. The check of waits can start up to 1 s later than in that run, so the limit of 10 s
would still be exceeded. A replacement without probes was not tried: the balancer can assign a working connection's successor to the isolated node.
