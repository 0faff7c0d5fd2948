# `node --event-loops -1` panicked

## Found by

An independent test of the operator's tools, by a model.

## Symptom

An index was out of range in `datagram.ListenGroup`.

## Cause

Nothing checked the flag.

## Fix

It is a usage error.

## Test

`TestNodeRejectsANegativeEventLoopCount`

## Cost

None.
