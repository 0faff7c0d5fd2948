# A repetition that named no cluster applied again after a restore

## Found by

An independent test of the clients, by a model.

## Symptom

A put with an idempotency key applied, another replaced it, and the cluster was restored from a backup of both. A new process repeated the first put, and the old value returned.

## Cause

A backup had the effect of the write, but not its idempotency key.

## Fix

A backup reads each partition's idempotency keys after its records. A restore stores them with an unknown outcome, since the versions and tokens of the real one are void.

## Test

`TestRestoreKeepsEveryIdempotencyKeyOfSeveralPages`, `TestRepetitionThatNamesNoClusterAppliesOnceAcrossARestore`.
Below cluster version 3 a backup has no idempotency keys: `TestRepetitionAfterARestoreAppliesOnceBelowClusterVersion3` is an expected failure.

## Cost

A backup has one more record, and a restore one more write, for each idempotency key of the last 11 minutes. Such a file has format 3.

## What failed

Making callers name their cluster protected only those that did.

No complete fix exists below cluster version 3. A node of 0.2.0 can own any partition, and has no request that lists or restores idempotency keys.
Saving those of the newer owners would make the file unreadable for the release to which such a cluster may still return.

## Outcome

The case of earlier releases has ended: no node serves below cluster version 3, so every backup has the idempotency keys. See [the oldest supported release](../oldest-supported-release.md).
