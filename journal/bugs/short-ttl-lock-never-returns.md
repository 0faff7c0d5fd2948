# A lock whose TTL was too short for the cluster never returned

## Found by

The simulator: [a seed of `random-sessions`](../release-checks.md#the-seeds-that-failed) with a TTL of 208 ms, and commits that took 250 to 400 ms.

## Symptom

A `Lock` without a deadline neither returned nor failed for 250 s, and kept others from its key.

## Cause

An acquisition repeats its first renewal until one takes under half of the TTL. The Go, Python and Java clients had no bound on that.

## Fix

The acquisition gives its lease back, and fails with an error that names the TTL, once at least four such writes have taken 15 s in all.
A count alone would fail a short TTL in a brief overload, and a time alone a long TTL after one outage. A handle instead of the error would be lost before its first renewal.

## Test

`TestLockFailsIfEveryWriteTakesOverHalfOfItsTTL`, and the conformance case `short-ttl`.
