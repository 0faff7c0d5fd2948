# Keyed renewals of shared holders grew the data without a bound above a quota

## Found by

An independent test of sessions, by a model.

## Symptom

With a quota of 16 MiB, 1,024,000 renewals took the data from 14.3 to 74.4 MiB. Those of exclusive leases added nothing.

## Cause

The list of [recent renewals](../renewals-at-the-quota.md) was one record for each key, so holders did not use it. They stored whole outcomes, and were still exempt from the reserve.

## Fix

From cluster version 5, each holder has a list of its last four renewals, and the holders of a key share its key set. The list alone is not enough: a `RESOLVE` by idempotency key has no token,
would miss the outcome, and would call an applied renewal "never applied". So each listed renewal keeps a small record under its idempotency key, which is removed when the list drops it.

The first version removed it as an expiry does. That raises the partition's retention floor, and would have made the keyed writes of all other keys stale at the rate of the renewals.
The removal now has its own event type, and leaves the floor. One list for all holders lost by reasoning: they would drop each other's outcomes within one round trip.

## Test

`TestKeyedRenewalsAboveAQuotaAreBoundedAndApplyOnceForEveryKindOfLease`
