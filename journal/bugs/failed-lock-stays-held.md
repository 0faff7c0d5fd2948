# With TLS, a gateway's failed `Lock` stayed held

## Found by

An independent test of the guards against hostile clients, by a model.

## Symptom

An HTTP or gRPC `Lock` timed out while its LOCK_ENQUEUE was in flight, and failed as not applied. The caller held the lock for its
whole TTL, without a token.

## Cause

The enqueue had the tenant's scope. The RESOLVE of its withdrawal had none, so it found no outcome and released nothing.

## Fix

That RESOLVE has the same scope.

## Test

`TestWithdrawalResolvesInTheScopeOfItsEnqueue`

## Cost

None.
