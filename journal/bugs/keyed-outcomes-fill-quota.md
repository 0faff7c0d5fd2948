# The outcomes of idempotency keys fill the quota of an empty store

## Found by

Independent tests of the store, the storage and the connectors, by a model.

## Symptom

Deleting all keys with idempotency keys raised the usage from 1.01 to 1.19. 1,400 Python transactions that read 100 KB filled a quota of 128
MiB. Puts and acquisitions then failed for 10 minutes.

## Cause

Each outcome is a hidden record with its key and its results, counts toward the quota, and cannot be deleted.

## Fix

The first 64 MiB of such records on a node count toward no quota. Large transaction results may add only half of the quota.

That covers about 600,000 deletes in 11 minutes. Beyond those, a delete with a key frees only what its record had above about 100 bytes and
the key, until its outcome expires. Exempting them all would leave the memory unbounded, and dropping them would apply a repetition twice.

## Test

`TestDeletesMakeRoomUnderTheMemoryQuota` and `TestTransactionResultsAreBoundedForTheWholeNode`.

## Cost

Up to 64 MiB beyond the quota. A transaction with an idempotency key and large results can get `OVERLOADED` below the quota.

## What failed

Worked out on paper: no design removes that remainder. An outcome must last for 10 minutes, and can be larger than the deleted record. With finite memory, a client that
creates and deletes small keys fast enough must therefore have some write rejected. A separate budget for outcomes, or an exemption only for those of
deletes, changes only when that happens. `TestDeletesWithIdempotencyKeysMakeRoomBeyondTheExemptBytes` is an expected failure.

## Outcome

The test passes since [the common budget](../outcome-budget.md), which also states the limit that remains.
