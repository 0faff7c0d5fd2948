# A transaction in an ended session left its released lock renewing

## Found by

An independent test of the fixes of write order, by a model. No release has it.

## Symptom

`Commit` of a release and a write in an ended session failed with a lost lease. The lock's handle stayed valid, and renewed until the client closed. Go and Java had it.

## Cause

The check of the session preceded the start of the call, which alone ended the handles.

## Fix

The check ends them too. In Go, the RESOLVE of an idempotency key outlasts the context of such a handle, as the release would.

## Test

`TestTransactionInAnEndedSessionEndsItsReleasedHandle`, and Java's `transactionInAnEndedSessionEndsItsReleasedHandle`.
