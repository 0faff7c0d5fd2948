# A revocation with a permit applied twice beside a restarting node

## Found by

An independent test, by a model.

## Symptom

With TLS, the repetition of a revocation or a fence reset got 428 from a node that had not registered yet. The caller repeated it with the new permit, and ended the next holder's lease.

## Cause

The idempotency key of a permit hashed the whole request. Such a node did not know the cluster's version, and so left out `actor`.

## Fix

The gateway always keeps `actor`, which every supported owner accepts, and hashes a fixed list of fields.

The owner's fingerprint would be the natural hash. But a rolling upgrade is exactly when a repetition changes nodes, so the key must stay that of release 0.4.0.

## Test

`TestRevocationWithAPermitAppliesOnceBesideANodeThatHasNotRegistered` and `TestPermitYieldsTheIdempotencyKeyOfRelease040`
