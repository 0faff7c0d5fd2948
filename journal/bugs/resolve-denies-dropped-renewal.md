# Above a quota, `RESOLVE` called an applied renewal "never applied"

## Found by

A comparison of [exclusive leases and holders](holder-differs-from-exclusive-lease.md), by a model.

## Symptom

A renewal with an idempotency key and no value had applied. After four more, or one by the next holder, `ResolveWrite` answered that it had not.

## Cause

The list of [recent renewals](../renewals-at-the-quota.md) drops such an outcome without a trace. A late attempt is stopped by the list's oldest version, but a `RESOLVE` does not say that it is about a renewal, and skipped that check.

## Fix

The key's list records the highest version that it, or the list of one of its holders, has dropped. A `RESOLVE` with a lower seen version stores and returns `OUTCOME_EXPIRED`.
It must store that, because clients take any answer as the end of the write's attempts. The version is in the record's unused ticket, so the format is unchanged.

The cost: in that situation, the resolution of any other write of the key that never arrived is unknown too. Each renewal of a shared holder rewrites one more small record.
Putting plain renewals into the key set would give exact answers, but their memory would follow their rate, and the reserve would have to defer them.

## Test

`TestResolutionOfADroppedRenewalIsUnknown` and `TestResolutionOfAnEarlierLeasesRenewalIsUnknown`
