# A mass expiry wrote an entry that no replica accepted

## Found by

An independent test, by a model.

## Symptom

Locks with large waiters, or the leases of a namespace, expired together. The replicas closed the owner's links with `frame of 122527247 bytes exceeds the limit of 67108864 bytes`.
Each new owner did the same, so the partition stopped for up to three minutes, and others failed over.

## Cause

As for [the crash](mass-expiry-crashes-owners.md). An expiry includes its handoff, or the deletion of up to 10,000 keys, and those insert records, which allowed more expiries in the next entry.
A sweep also assumed 32 bytes for each removal, whose key can have 4 KiB.

## Fix

An entry of expiries ends at 1 MiB, and a sweep counts the names that it removes. A restore keeps the limit on a lease's keys. Members accept messages of up to 1 GiB, so that an entry in a log of 0.4.0 can commit.

## Test

`TestEntriesAndResponsesStayBoundedAtTheLimits`, `TestRestoreKeepsTheLimitOfALease`. The upgrade with such an entry was [run on real processes](../size-bounds.md#measurements), and `TestBadInputGetsClearRejection` pins the limit.

## Cost

The sweep of a deleted namespace takes more steps if its keys are long. Without TLS, a client that claims to be a member can make a node buffer 1 GiB for a connection, instead of 64 MiB.
