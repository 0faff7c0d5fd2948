# `Resolve` reported a held permit as ended

## Found by

An independent test of sessions, by a model.

## Symptom

The resolved renewal of a permit or a read lock had a TTL of 0, although its lease lasted.

## Cause

`addLeaseState` compared the token with that of a `GET`, which is 0 for a shared key. No read could select a holder.

## Fix

A `GET` takes a token, and then returns that holder. `Resolve` sends it only after a first read has shown a shared key, because an owner of 0.4.0 rejects it. With such an owner the result is unknown, and no longer wrong.

## Test

`TestResolvedRenewalDescribesItsLease`, `TestSemaphoreWithOnePermitAnswersLikeAnExclusiveLease`
