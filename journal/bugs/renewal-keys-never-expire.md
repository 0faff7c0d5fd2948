# Above a quota, the keys of a busy lease's renewals never expired

## Found by

A review of the code, by a model.

## Symptom

By the code, from about 200 renewals a second of one lease, with values and idempotency keys, its hidden records grew for as long as the quota was exceeded.

## Cause

The [tree of their hashes](../renewals-at-the-quota.md) had 12 levels. A block of the last one took every further hash, and each restarted its retention.

## Fix

From cluster version 3 on it has 21 levels, which hold 200,000 renewals a second.

## Test

`TestFullBlocksOfABusyLeaseExpire`.

## Cost

Nine more lookups for a write with a new idempotency key, if its lease was renewed with one above a quota.

## What failed

The memory still follows the rate of renewals, so `TestRenewalsWithIdempotencyKeysStayWithinTheReserveAboveAQuota` is an expected failure. A bound
must forget keys, which writes an old value again, or reject renewals for up to 11 minutes, which ends live leases.

## Outcome

The test passes since [the common budget](../outcome-budget.md), which also states the limit that remains.
