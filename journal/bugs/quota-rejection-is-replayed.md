# A rejection at the quota is replayed after there is room

## Found by

An independent test of the store, by a model.

## Symptom

A put with an idempotency key got 429. After all keys were deleted, its advised repetition still got 429.

## Cause

The rejection was stored for 10 minutes, like any failure.

## Fix

It is still stored, and holds for attempts whose `seen_version` precedes it. A call that began later is evaluated again, and replaces the
outcome.

## Test

`TestQuotaRejectionIsFinalOnlyForEarlierCalls`.

## Cost

None. A repetition through another node can get the stored rejection once more, until that node has seen its version.

## What failed

Rejected on paper: not storing the rejection. A delayed attempt of the rejected call could then still apply.
