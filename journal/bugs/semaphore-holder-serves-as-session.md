# A semaphore's holder was accepted as a session over HTTP and gRPC

## Found by

An independent test of sessions, by a model.

## Symptom

A keyed transaction named a shared key and a holder's token as its session. Its lease then lasted as long as that permit.

## Cause

`checkSession` took the shared key's token of 0 for an ended session, and let a keyed call in an ended session pass.

## Fix

No call applies in an ended session any more. `checkSession` also reads the holder by its token, so the call is invalid, as for an exclusive lease.
`findSession` still finds holders: a key that 0.4.0 has attached to one must not end before its caller expects.

## Test

`TestAttachedLeaseEndsWithItsSession`
