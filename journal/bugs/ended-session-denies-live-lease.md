# In an ended session, Go denied an applied transaction whose lease lasted

## Found by

An independent test of the repairs of write order, by a model.

## Symptom

The repetition of a transaction that acquired a lock with its own TTL, and put a key in the session, got `ErrLeaseLost`. Nobody renewed or released that lock. No release has it.

## Cause

The client took every acquisition for one in the ended session, and did not replay it.

## Fix

It replays every stored outcome, so the owner also rejects a reused idempotency key. A success becomes `ErrLeaseLost` only if an acquisition is attached to an ended session.

## Test

`TestRepetitionInAnEndedSessionLosesOnlyAnAttachedLease`.
