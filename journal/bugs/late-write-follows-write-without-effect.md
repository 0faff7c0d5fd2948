# A late acquisition or conditional write followed its caller's later write

## Found by

[A record of delayed and repeated writes](../write-order-audit.md), which had to leave these cases out.

## Symptom

A repeated acquisition took a free key again, and an attached one then held it until its session ended. A swap or a bulk removal applied after its caller's later write had failed or found no key.

## Cause

The owner ordered only writes that can overwrite a value, even if others came with a permit.

## Fix

Every write with a permit, or with `OrdersWrites`, is [ordered](../conflicting-writes.md). An attached acquisition needs a permit or an idempotency key. A plain one still needs nothing, and can hold a free key for one TTL.

The bulk removals of HTTP and gRPC stay open. Their permit serves all pages, for any time, whereas marks last for a minute or 32,768 keys, and each removal is a mark.
Ordered with that permit, a large removal would outdate its own proof. Skipping the rejected keys would leave them silently, and 428 would break each program that follows the guide. It was not built.

## Test

`TestLateWriteWithAPermitFollowsNoWriteThatChangedNothing`, `TestAttachedAcquisitionNeedsAnIdentity` and `TestOrderedBulkRemovalOfAnExitedProcessFollowsNoLaterWrite`.
`TestLateBulkRemovalFollowsNoWriteThatChangedNothing` is an expected failure.
