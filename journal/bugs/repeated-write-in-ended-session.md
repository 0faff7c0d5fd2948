# A write that a proxy repeated after its session had ended got `LEASE_LOST`

## Found by

A review of the fix for [repeated writes](../repeated-writes.md), by a model.

## Symptom

A swap, a claim or a transaction in a session had neither a permit nor an idempotency key, and applied. Its repetition got `LEASE_LOST`, which says that nothing has applied.

## Cause

The gateway rejects a write in an ended session itself, so the owner, which knows the contents of recent writes, never saw the repetition.

## Fix

The gateway first asks the key's owner, by a `GET` with `write_fingerprint`, whether an equal write has applied. If so, the outcome is unknown. That costs such a rejection one read.
A node of 0.4.0 rejects that field, and the write then gets `LEASE_LOST` as before.

## Test

`TestWriteThatAProxyRepeatsAfterItsSessionHasEndedReportsNoFailure`.
