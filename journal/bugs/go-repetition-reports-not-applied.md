# The Go client reported a repeated write as not applied

## Found by

An independent test of repeated and late writes, by a model.

## Symptom

A put with an idempotency key applied and ended as unknown. Its repetition could not connect, and failed without `ErrUnknown`. The
commands exited with 1.

## Cause

Each call started as not in doubt, although an earlier call with its key may have applied.

## Fix

`IncludeEarlierCalls` makes each failure of such a write unknown, unless it is the owner's outcome or the request is invalid.
`TryDo` and `TryStart` still describe only their own call, because a proxy's caller knows whether it has sent an earlier one.

## Test

`TestWriteWithIdempotencyKeyFailsOnlyByItsOutcome`

## Cost

A first call with an idempotency key that was never sent, or was denied, is unknown too. Its error still matches the cause.
