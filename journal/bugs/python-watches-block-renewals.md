# Behind nginx, 128 Python watches blocked renewals

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

A process with 128 idle watches lost its leases, also those of another client.

## Cause

nginx permits 128 streams on a connection, and all calls of a process shared one.

## Fix

Each client has its own connections: one for leases, one for watches and lock waits, and one for other calls.

## Test

`test_renewals_share_no_connection_with_waits_or_values`

## Cost

Up to three connections for each client, where a process had one.
