# `RenewLease` of an attached lease returned a TTL that nothing protects

## Found by

An independent test of the design faults of 0.4.0, by a model.

## Symptom

A worker renewed an attached lease by its token, and relied on it for `GetLeaseValidity(Result.TTL)`, as documented. The session closed, and a rival got the lock with 19.5 s of that time left.
`GetLease` reported the whole TTL as remaining.

## Cause

An attached lease keeps a TTL for a wait, a transfer and a restore, but ends with its session. The gateway omitted `valid_ms` for it, and the Go client had no such rule.

## Fix

The Go client returns a TTL of 0, beside `Session`, from each call that starts the TTL of an attached lease: plain calls, batches, `SetValue`, `Resolve` and transactions.
A caller that follows the old text then relies on nothing. The command line inherits that. Owners report no remaining time for such a lease.
Python and Java have no plain renewal, and their `resume_lease` requires the session's handle.

Two other fixes lost by reasoning. If the owner sent no `ttl_ms`, every client of 0.4.0 would take the answer for the replay of an ended lease, and could attach nothing.
If a renewal protected the lease for a TTL, the end of a session would no longer free its keys at once. So a Go program that is built with 0.4.0 still gets the TTL.

## Test

`TestNoCallReturnsAValidityForAnAttachedLease`, `TestSessionCommandsAttachListAndEndKeys`
