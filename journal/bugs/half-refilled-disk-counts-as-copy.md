# A half-refilled disk counted as a copy

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The owner was lost while it refilled a replica's empty disk from its log. The partition served a prefix of its history without `--force` or `accept-loss`, and granted a live lease again.

## Cause

The first append made the disk count as a copy.

## Fix

A new copy is [partial](damaged-log-counts-as-copy.md) until it is current.

## Test

`TestHalfRefilledCopyIsPartial`.

## Cost

None.
