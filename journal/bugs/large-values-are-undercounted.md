# Values just over 32 KiB took a quarter more memory than the quota counted

## Found by

A review of the code, by a model.

## Symptom

A record of 32 KiB counted with 32,893 bytes, and took 40,960.

## Cause

The Go allocator rounds a size up, which the capacity of `make` does not show.

## Fix

The page comes from `slices.Grow`, whose capacity does.

## Test

`TestLargeRecordCountsWhatTheAllocatorTakes`.

## Cost

Such data reaches the memory quota up to a fifth sooner.
