# Python reported a repeated transaction as not applied

## Found by

An independent test, by a model.

## Symptom

An outage hid the answer of a `commit` and ended its session. The repetition with the same `idempotency_key` raised `LeaseLostError`, although the transaction had applied. A closed client raised `ClosedError` likewise.

## Cause

Both checks preceded the code that widens the errors of a write with an idempotency key.

## Fix

The session is checked when the write is sent, and no longer when a transaction is built. If it has ended, [the key is resolved](write-in-ended-session.md). A closed client raises `OutcomeUnknownError`.

## Test

`test_write_in_an_ended_session_only_repeats_its_outcome` and `test_repetition_on_a_closed_client_is_unknown`
