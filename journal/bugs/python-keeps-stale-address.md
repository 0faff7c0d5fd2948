# Python kept a node's old address for 30 s

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

A rolling restart on new addresses cut a client off, and cost it its lease.

## Cause

gRPC resolves a name at most every 30 s by default.

## Fix

The interval is 1 s.

## Test

`test_client_follows_a_name_to_its_new_address`

## Cost

One lookup a second for each connection that fails.
