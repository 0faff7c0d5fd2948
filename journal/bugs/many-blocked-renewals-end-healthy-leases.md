# Over 20,000 blocked renewals end Python leases in partitions that serve

## Found by

An independent test of the gateway, by a model.

## Symptom

With 28,000 leases in a partition without a quorum, a client with TLS and one endpoint lost 9, 2 and 2 of 20 other leases in three runs.
With 20,000, one of two runs lost leases, also in a second client of that identity.

## Cause

Each blocked renewal held one of the tenant's 16,384 calls in the gateway's pool until its timeout. The gateway then rejected whole batches, whatever their partitions.

## Fix

Beyond 8,192 unfinished renewals, a partition that has answered none for 1 s gets one new renewal a second. Its others fail at once with `UNAVAILABLE`.
That is the answer of a renewal that times out unsent, so a caller leaves an isolated gateway as it did before. The first attempt, below, answered `OVERLOADED`.

The gateway's own count had a second cause: a batch held a call for each element until its last one ended. After 250 ms, its finished renewals now count as an eighth each.

| Option | Objection, on paper |
|---|---|
| Reject only while other partitions answer | Their renewals may be rare, and a full pool lets none through to show that they answer. |
| End the oldest stalled renewal | Its outcome is unknown and needs a resolution, and immediate retries keep the pool full. |

## Test

`TestStalledPartitionLeavesAProxyRoomForOtherRenewals`, `TestOnlyAProxysRenewalsOfAStalledPartitionAreRejected`, `TestBatchesWithOneStalledRenewalLeaveRoomForOthers`.
The runs with real processes were not repeated: their Python client now uses the native protocol.

## Cost

In a failover with over 8,192 unfinished renewals at one gateway, some get `UNAVAILABLE` instead of waiting.
The pool is still finite: a tenant fills it with over 65,000 leases in batches that all wait, or with over 8,192 stalled renewals within one second.

## What failed

Beyond 8,192 unfinished renewals, a partition that had answered none for 1 s got one new renewal a second, and its others got `OVERLOADED`. The same run then lost no lease.

But every partition of an isolated gateway is such a partition, and Python leaves no endpoint for that answer. Another independent test, by a model, isolated a gateway
with 12,500 leases: 3 of 25 Python clients lost theirs, against none before. With 15,000 it was 5, twice. That takes one fault instead of a lost quorum, so the change was undone.

An earlier form measured the stall from the route's last outcome of any kind. Other answers reset that time, and the retries then filled the pool within the next second.
