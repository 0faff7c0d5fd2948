# The Python client's own reads can end its leases

## Found by

An independent test of the native clients, by a model.

## Symptom

Leases end without a fault.
Trigger: About half a TTL of responses is outstanding, as with 16 concurrent reads of 1 MB at 20 Mbit/s.

## Cause

The client has one connection for each node, and bounds only unsent requests. A renewal's answer queues behind all outstanding responses.

## Fix

**Open.** Proposed: Send an overdue renewal on a second connection, or bound the unanswered reads of a slow one.

## Test

`test_large_reads_on_a_slow_link_end_no_lease` is an expected failure.
