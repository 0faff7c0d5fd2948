# Over 20,000 blocked renewals end Python leases in partitions that serve

## Found by

An independent test of the gateway, by a model.

## Symptom

With 28,000 leases in a partition without a quorum, a client with TLS and one endpoint lost 9 and 2 of 20 other leases in two runs.
With 20,000, one of two runs lost leases, also in a second client of that identity. Before [each batch had a thread](bug-python-blocked-batches-end-healthy-leases.md), the first lost all and the second none.

## Cause

Not confirmed. Blocked renewals may fill the identity's 16,384 calls in the node's renewal pool. The interpreter lock is not ruled out.

## Fix

Open, and none was tried, for lack of time.

## Test

None. The reproduction takes 3 minutes and depends on timing.
