# An acquisition found the lease of its own withdrawn predecessor

## Found by

A model, while reading how an acquisition ends in a cold start.

## Symptom

`TryLock` ended as unknown although it had applied. The same client's next `TryLock` of that key failed with `ErrLeaseHeld`, shortly before the client released the first lease.

## Cause

Two `RESOLVE`s follow such an acquisition: that of every unknown write, and the withdrawal's. Only the first held back the key's later calls. If it was answered first, the next acquisition left before the release.

## Fix

The withdrawal's `RESOLVE` holds the key too, once the caller has been told that the outcome is unknown. The release takes over from it.

## Test

`TestNextAcquisitionWaitsForTheWithdrawalOfAnUnknownOne`.
