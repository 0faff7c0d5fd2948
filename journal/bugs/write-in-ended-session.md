# A put in an ended session replaced a live record

## Found by

An independent test, by a model. An earlier test of the native clients had noted the same in Go and Java.

## Symptom

An HTTP put with a permit named a session that had ended, and got 200. It replaced the record of another host's live session, and the key was removed half a second later.
The Go and Java clients sent such a put although their handle had ended.

## Cause

The owner of a key cannot tell whether a session lasts. The gateway checked, but exempted every write with an idempotency key, since an earlier call may have applied.
A permit yields such a key, so the exception was the default. Go and Java checked a handle only for a lock.

## Fix

A write in an ended session is never evaluated. Without an idempotency key it fails at once. With one, the gateway, Go and Python send `RESOLVE`: that returns the earlier outcome, or
ensures that there will be none. A read of the outcome would not do, because another attempt may have passed the check and still be under way.
`RESOLVE` without a seen version now fetches one; before, it ended as unknown on a partition that had ever dropped an outcome.

A repeated acquisition whose session has ended fails with the version that it wrote, as documented. It used to lack that version, and so read as never applied.

A session can still end between the check and the write, which is then concurrent with that end.

## Test

`TestWriteInAnEndedSessionOnlyRepeatsItsOutcome` in the gateway and in `client`, `test_write_in_an_ended_session_only_repeats_its_outcome`, and `writeInAnEndedSessionAppliesNothing`.
