# An unknown write applied after its client's later conditional renewal

## Found by

An independent test, by a model. The case with an idempotency key was found by reading.

## Symptom

A Go renewal with a value timed out, and its first `RESOLVE` was lost. The client's next `RenewLease`, without a value and with `IfVersion(7)`, succeeded at version 8.
The delayed write then applied at version 9, and replaced the value. Release 0.4.0 did that only for a write with an idempotency key.

## Cause

To [recover faster from an outage](../recovery-invariants.md), every renewal without a value passed the barrier of an unknown write that cannot end its lease.
That rule considered only what the renewal writes. Its condition and its returned version are also reads.

## Fix

Only a handle's automatic renewal passes, because no user sees its result. Excluding only conditions would not do: the version of an unconditional renewal is its caller's next condition.
A conditional renewal also waits for an unknown write with an idempotency key. Python and Java have no conditional renewal, and renew only through handles.

## Test

`TestExplicitRenewalWaitsForAnUnknownWrite` and `TestConditionalRenewalWaitsForAnUnknownKeyedWrite`

## Cost

After an unknown write, an explicit renewal without a value waits for the `RESOLVE`, as in 0.4.0.
