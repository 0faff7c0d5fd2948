# Behind a load balancer, a Python client's other calls kept its renewals on an isolated node

## Found by

An independent test of the clients, by a model.

## Symptom

After one node's isolation, clients that also repeated `get` and `lock` lost 8 to 12 of 20 leases with a TTL of 10 s, and up to 3 of 20 with 20 s.

## Cause

A client ran [one search](python-stays-on-isolated-node-behind-balancer.md) at a time, which replaced only one of its three connections.
A renewal's request during another search was discarded.

## Fix

Each kind of traffic has its own search.

## Test

`test_search_for_other_traffic_does_not_suppress_that_for_leases`

## Cost

While calls of all three kinds fail, a client has up to three times as many probes and short connections.
