# One unavailable partition ended a Python client's leases in others

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

12 of 40 handles with a TTL of 60 s ended, although the cluster had renewed them. With a round trip of 120 ms, all did.

## Cause

A batch with an unanswered element ended at most 100 ms before its gRPC deadline. If the answer took longer, the client got no result, and repeated the same batch.

## Fix

`BatchRenew` and `BatchGet` keep a quarter of their time for the answer, up to 1 s.

## Test

`TestBatchWithASilentElementLeavesTimeForALongRoundTrip`

## Cost

A batch's elements have that much less time. The answer is still late if the round trip exceeds 1 s or a sixteenth of the TTL, and from a node of 0.2.0.
`test_unavailable_partition_ends_no_other_lease_with_a_long_round_trip` is the expected failure, with a TTL of 8 s and a round trip of 0.8 s. At 0.2 s it passes.
