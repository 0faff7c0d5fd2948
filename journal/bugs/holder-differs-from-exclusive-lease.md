# A repeated write changed a holder's version, and its floods escaped the write limit

## Found by

A test that sends the same random requests to an exclusive lease and to a semaphore with one permit found the first. A review by a model found the second.

## Symptom

After the repetition of a holder's keyed acquisition or renewal, a renewal with the returned version as `if_version` failed. A holder's early renewals never counted toward the write limit of a catch-up.

## Cause

`effectRestartTTL` could name only a user's key, so a holder's record was rewritten instead. `IsRecentlyRenewed` read the key's record, which is no lease.

## Fix

Cluster version 5 has `effectRestartHolderTTL`. `IsRecentlyRenewed` takes the token.
The longest TTL that `restore` names as a hint had [the same gap](holders-are-in-no-list.md).

## Test

`TestSemaphoreWithOnePermitAnswersLikeAnExclusiveLease`. It allows two differences:

- A revoked holder keeps its key present, so `LEASE_LOST` can replace `NOT_FOUND`.
- Above a quota, the recent renewals of an exclusive lease replace those of its predecessor, and a holder's stay. The repetition of such a renewal is then unknown or `LEASE_LOST`, and has no effect.
  A `RESOLVE` by its idempotency key [is unknown too](resolve-denies-dropped-renewal.md).
