# A namespace shared its tenant with a certificate

## Found by

A model that read the code.

## Symptom

A certificate with the name `{a}` and the etcd namespace `a` shared their limits and their turns.

## Cause

Both scopes were the same hash, of the name and of the namespace's tag.

## Fix

A namespace's scope is even, and a certificate's odd. The certificate's scope could not change: a retry in a rolling upgrade would have missed its outcome.
A namespace's retries come from one listener, and keep their scope. The cluster ID that etcd's clients see is unchanged.

## Test

`TestNamespaceSharesNoScopeWithACertificate`
