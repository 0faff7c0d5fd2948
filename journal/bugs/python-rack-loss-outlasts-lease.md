# A dead rack cost a Python client its lease

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

With six silent endpoints in a row, a read failed after 15 s, and a lease of 20 s was lost.

## Cause

The client tried one endpoint at a time, for up to 3 s each.

## Fix

After a failure, a random other endpoint gets [a probe](python-leases-end-on-isolated-rack.md) every 0.2 s, and the first that answers is selected.

## Test

`test_client_finds_a_working_endpoint_behind_silent_ones`

## Cost

A failover to a silent endpoint opens a few more connections.
