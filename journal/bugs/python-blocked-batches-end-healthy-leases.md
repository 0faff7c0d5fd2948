# Blocked renewals ended a Python client's leases in partitions that served

## Found by

An independent test of the clients, by a model.

## Symptom

A client had 150 leases with different TTLs in a partition without a quorum. After 45 s, all 20 of its leases in another partition ended.

## Cause

A regression since 0.2.0. Each batch blocked one of 64 threads for up to 14 s, and other batches waited behind the retries.
Renewal times were rounded to a fraction of each TTL, so each of these leases had its own batch.

## Fix

Each batch gets a thread. Renewal times are rounded to a power of two, so TTLs within a factor of two share about eight times in a renewal interval.

## Test

`test_blocked_batches_delay_no_other_batch`, `test_leases_with_different_ttls_share_renewal_times`

## Cost

In an outage, a client can have a thread for each such time, and one more for every 256 leases. Leases with equal TTLs can need up to twice as many batches.
A [late answer to a batch](late-batch-ends-healthy-leases.md), as from a node of 0.2.0, now more often affects leases with other TTLs.
