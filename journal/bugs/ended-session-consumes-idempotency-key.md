# An ended session consumed the idempotency key of its write

## Found by

An independent test of the fixes of write order, by a model. No release has it.

## Symptom

An attached acquisition got `LEASE_LOST`. In a new session, the same idempotency key got "try again" for as long as its outcome lasted, 11 minutes.

## Cause

The gateway and the Go client sent a RESOLVE without a request ID, whose `NEVER_APPLIED` is final and matches every write. Python's engine gives each write a request ID, so it was right.

## Fix

`NewKeyResolution` has a request ID, so the outcome is [provisional](../unknown-keyed-writes.md). The key of a permit includes the session, and stays final.
That alone let an unfinished call [apply after `LEASE_LOST`](write-applies-after-lease-lost.md), so the outcome is now final for the ended session.

## Test

`TestEndedSessionLeavesItsIdempotencyKeyToTheNextOne`, its Go counterpart, and Python's `test_write_in_an_ended_session_only_repeats_its_outcome`.
