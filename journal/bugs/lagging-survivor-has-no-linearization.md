# A `lagging-survivor` history had no linearization

## Found by

One full run of `epochkv verify --scenario lagging-survivor`.

## Symptom

A `LEASE_HELD` named a token that no recorded acquisition had got.

## Cause

[Inferred](../real-process-faults.md), because the history was not kept: gateway callers did not record their idempotency keys.

## Fix

They record them. A failed run now keeps its history, for `epochkv check`.

## Test

`TestGatewayRetryAfterLeaseExpiryIsRecordedAsApplied`. Four further full runs, on three cores and tmpfs, had no violation.

## Cost

None.

## What failed

The failure was never repeated, so the cause is not proven.
