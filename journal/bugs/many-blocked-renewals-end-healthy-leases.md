# Over 20,000 blocked renewals end Python leases in partitions that serve

## Found by

An independent test of the gateway, by a model.

## Symptom

With 28,000 leases in a partition without a quorum, a client with TLS and one endpoint lost 9, 2 and 2 of 20 other leases in three runs.
With 20,000, one of two runs lost leases, also in a second client of that identity.

## Cause

Each blocked renewal held one of the tenant's 16,384 calls in the gateway's pool until its timeout. The gateway then rejected whole batches, whatever their partitions.

## Fix

**Open.** A rejection would have to apply only while other partitions answer that gateway. That was not tried.

## Test

`TestStalledPartitionLeavesAProxyRoomForOtherRenewals` is an expected failure.

## What failed

Beyond 8,192 unfinished renewals, a partition that had answered none for 1 s got one new renewal a second, and its others got `OVERLOADED`. The same run then lost no lease.

But every partition of an isolated gateway is such a partition, and Python leaves no endpoint for that answer. Another independent test, by a model, isolated a gateway
with 12,500 leases: 3 of 25 Python clients lost theirs, against none before. With 15,000 it was 5, twice. That takes one fault instead of a lost quorum, so the change was undone.

An earlier form measured the stall from the route's last outcome of any kind. Other answers reset that time, and the retries then filled the pool within the next second.
