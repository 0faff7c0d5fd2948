# `restore` omitted idempotency keys without a message

## Found by

A review of the code, by a model.

## Symptom

The command reported success, although the servers had rejected the idempotency keys. A repetition of those writes would apply again.

## Cause

It ignored every `INVALID` for such a key, because servers before 0.3.0 answer that.

## Fix

At cluster version 3 a rejection fails the command. Below it, the command counts the rejections and reports them.

## Test

`TestOnlyAnEarlierReleaseMayRejectIdempotencyKeys`.

## Cost

None.

## What failed

Earlier servers cannot be given the keys: they store one only for a write that names it, and a backup has only its hash.
