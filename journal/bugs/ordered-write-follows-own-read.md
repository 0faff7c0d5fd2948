# An ordered write applied after its own client had read the key as unchanged

## Found by

An independent test, by a model.

## Symptom

A put with `OrdersWrites` timed out. The client read the key as absent, `Resolve` rejected its zero `WriteID`, and the put then applied.

## Cause

`OrdersWrites` gave each write a random idempotency key, and the client left such a write to its caller's repetition, which could never come.

## Fix

An ordered write now has [only its request ID](../conflicting-writes.md). An owner of release 0.4.0 still needs the key.

## Test

`TestUnknownWriteIsSettledAlikeWithAndWithoutOrdersWrites`
