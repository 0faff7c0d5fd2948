# `Resolve` returns unknown 13 s after a write, not 20 s

## Found by

Independent tests of the store, of the Go client and with a recorded history, by a model.

## Symptom

A write that was lost in the network could not be resolved after 16 s.

## Cause

A resolution needs every outcome since the write's `seen_version`, which can be 7 s older than the write. Outcomes were kept for 20 s.

## Fix

They are kept for 27 s.

## Test

`TestWriteWithTheOldestSeenVersionResolvesForTheWholeRetention`.

## Cost

A third more memory for outcomes: 20 MB at 120,000 writes a second.
