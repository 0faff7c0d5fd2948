# A token of 0 or an empty idempotency key was dropped

## Found by

The project's own review for gRPC, and an independent test of the gateway, by a model, for nested JSON.

## Symptom

A write with such a field ran without the restriction, and overwrote another client's write.

## Cause

The fields had no presence, so gRPC did not transmit their zero values. The check of JSON covered only the outermost object.

## Fix

The fields are `optional`, which keeps the encoding of every other value. One check walks the decoded message for both protocols.

No fix exists for a stub that was generated from the earlier schema: it sends the same bytes for a zero as for an absent field.

## Test

`TestZeroRestrictionIsRejectedAtAnyDepth`. `TestZeroTokenOfAnEarlierStubIsRejected` is an expected failure.

## Cost

These fields are pointers in Go. Each request is walked once by reflection.

## Outcome

A write whose token an earlier stub has dropped is unconditional, and so needs a [permit](../write-permits.md), for which that stub has no field. `TestZeroTokenOfAnEarlierStubIsRejected` passes.
