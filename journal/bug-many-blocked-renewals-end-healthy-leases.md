# Over 20,000 blocked renewals ended Python leases in partitions that served

## Found by

An independent test of the gateway, by a model.

## Symptom

With 28,000 leases in a partition without a quorum, a client with TLS and one endpoint lost 9, 2 and 2 of 20 other leases in three runs.
With 20,000, one of two runs lost leases, also in a second client of that identity.

## Cause

Each blocked renewal held one of the tenant's 16,384 calls in the gateway's pool until its timeout. The gateway then rejected whole batches, whatever their partitions.

## Fix

While a gateway has over 8,192 unfinished renewals, a partition that has answered none for 1 s gets one new renewal a second. The others are rejected with `OVERLOADED`
before they are sent. The outcome of any renewal in that partition ends this. The same run lost no lease, even with a TTL of 20 s instead of 60 s for the other leases.

## Test

`TestStalledPartitionLeavesAProxyRoomForOtherRenewals`, `TestProxiedRenewalsWithinTheLimitWaitForAStalledPartition`

## Cost

The callers of those renewals retry instead of waiting, so a Python client can notice the partition's return up to 1.3 s later. With 28,000 such leases it uses
most of a core until they end, instead of 60%. Over 8,192 further renewals within the first second still fill the pool, until their timeout.
That is the expected failure `TestBurstAtAStalledPartitionLeavesAProxyRoomForOtherRenewals`.

## What failed

Measuring the stall from the route's last outcome of any kind. Other answers reset that time, and the retries then filled the pool within the next second.
