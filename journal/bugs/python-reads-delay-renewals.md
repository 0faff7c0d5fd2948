# The Python client's own reads can end its leases

## Found by

An independent test of the native clients, by a model.

## Symptom

Leases end without a fault.
Trigger: About half a TTL of responses is outstanding, as with 16 concurrent reads of 1 MB at 20 Mbit/s.

## Cause

The client has one connection for each node, and bounds only unsent requests. A renewal's answer queues behind all outstanding responses.

## Fix

If 64 KiB have arrived ahead of the answer to a ping while a renewal is overdue, the client opens a second connection to that node, and sends its renewals there from then on.

A bound on the unanswered reads comes too late: the first burst leaves before any response has shown its size. Replacing the connection would send every read again.

## Test

`test_large_reads_on_a_slow_link_end_no_lease`
