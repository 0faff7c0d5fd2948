# Python repeated a quota rejection after there was room

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

Above a quota, a put with its caller's idempotency key lost its responses. After deletes, each repetition still raised `OutcomeUnknownError`. So did a plain rejection of such a put.

## Cause

The client kept the first call's seen version, for which [the stored rejection](quota-rejection-is-replayed.md) is final.

## Fix

That rejection covers the earlier calls, so the client raises `QuotaExceededError`, and the next repetition reads a new seen version.

## Test

`test_repetition_after_a_quota_rejection_takes_a_new_seen_version`

## Cost

None. The first repetition still gets the stored rejection. Through a node before 0.3.0 the outcome stays unknown, because the attempts have no seen version.
