# The Python client tried isolated endpoints one at a time

## Found by

An independent check of relaxed tests, by a model.

## Symptom

With `endpoints_only`, a call waited about 2.5 s at each endpoint that answered pings but reached no owner. Eight of them took 20 s.

## Cause

Only the call itself tested whether an endpoint could relay.

## Fix

Once two endpoints have failed for a partition, the client sends a forwarded `PROBE` to a further one every 250 ms, and uses the first that has an outcome.

## Test

`test_call_skips_adjacent_isolated_endpoints`
