# Python's `resume_lease` accepted another session with an equal token

## Found by

An independent test of the native clients, by a model.

## Symptom

The handle took the wrong session's deadline, and stayed valid after its real session had closed and another client had the lock.

## Cause

It compared only the tokens. Those are versions of their partitions, and often equal in a young cluster.

## Fix

It compares the key too, as Go and Java do.

## Test

`test_resume_lease_rejects_another_session_with_the_same_token`
