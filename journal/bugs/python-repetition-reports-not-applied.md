# Python reported a repeated write as not applied

## Found by

An independent test of repeated and late writes, by a model.

## Symptom

A put with the caller's idempotency key applied and ended as unknown. Its repetition could not connect, and raised `NotAppliedError`.

## Cause

Each call started as not in doubt.

## Fix

With the caller's key, every failure but the owner's outcome or an invalid request is `OutcomeUnknownError`. An answer that the client
discards for its cluster ID also leaves the write in doubt.

## Test

`test_rejected_repetition_is_unknown`

## Cost

A first call with such a key that was never sent is unknown too.
