# `DeletePrefix` and `RevokeLeases` failed with a low `MaxPendingRequests`

## Found by

A review of the code, by a model.

## Symptom

With a limit of 8, `DeletePrefix` removed 8 of 25 keys, and failed with `ErrTooManyRequests` on an idle client.

## Cause

Each page of up to 1,000 keys, or 10,000 with a `Limit`, was one batch.

## Fix

A batch takes at most half of the limit, and at least one key.

## Test

`TestDeletePrefixStaysWithinMaxPendingRequests`

## Cost

More round trips with a low limit; none with the default.
