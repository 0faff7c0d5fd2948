# Lists of leases and fences scanned unrelated records

## Found by

A review of the code, by a model.

## Symptom

A list of leases with a small limit needed a round trip for each 256 plain keys. One page of fences examined every waiter of a lock.

## Cause

The first used the index of all keys. The second could end only after the last hidden record of a name.

## Fix

The first uses the index of leases, unless it selects a holder. The second ends anywhere, and looks up that name's fence.

## Test

`TestFilteredListBoundsItsScan` and `TestListOfFencesEndsItsScanInsideALockQueue`.

## Cost

None.
