# In an ended session, Go confirmed a write with the outcome of another

## Found by

An independent test of the fixes of write order, by a model. No release has it.

## Symptom

A transaction reused an idempotency key by mistake, after its session had ended. `Commit` returned nil, and had applied nothing.

## Cause

The client replaced the write by a RESOLVE, which has no fingerprint to compare.

## Fix

If the RESOLVE finds an outcome, the client sends the write, as Python and the gateway do. The owner replays or rejects it. Both steps share one timeout.

## Test

`TestEndedSessionLeavesItsIdempotencyKeyAndConfirmsNoOtherWrite`.
