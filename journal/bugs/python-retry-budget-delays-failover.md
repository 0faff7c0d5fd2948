# Python's retry budget delayed a failover

## Found by

An independent test of the gateway and the Python package, by a model.

## Symptom

500 watches took 42 s to leave a stopped node, and 181 of 400 puts failed after one pause.

## Cause

Each move to a healthy endpoint took one of 10 retries a second.

## Fix

A call's first move is free, and a retry that succeeds is refunded.

## Test

`test_failover_needs_no_retry_budget` and `test_successful_retry_returns_its_budget`.

## Cost

In a total outage, each call makes one attempt beyond the budget.
