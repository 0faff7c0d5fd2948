# An isolated rack cost a Python client its lease

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

With four adjacent endpoints cut off from the cluster, but not from the client, a read took 13 s and a lease of 20 s expired.

## Cause

The search for a working endpoint used health checks, which an isolated node answers. Each such node cost a renewal a quarter of its TTL.

## Fix

The search reads the failed call's key instead. Retries go to the endpoint that it selects.

## Test

`test_call_skips_adjacent_isolated_endpoints`

## Cost

While calls fail in a partition's outage, a client sends about five more reads a second, to up to 15 endpoints in each search.
