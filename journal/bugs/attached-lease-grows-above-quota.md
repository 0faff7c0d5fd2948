# An attached lease grew above a quota

## Found by

An independent test, by a model.

## Symptom

1,000 puts under the token of an attached lease took its value from 0 to 10,000 bytes.

## Cause

A put and a transaction each subtracted the session's key from their growth, although a lease keeps it.

## Fix

Both use `getPutGrowth`. An acquisition that replaced an expired lease had no bound at all, and now grows only into the reserve.
The opposite mistake was in the list of writes that a full disk admits. It now has the transactions that only delete or release, and the deletions, revocations and compactions of a namespace.

## Test

`TestNoKindGrowsAboveAQuotaBeyondTheReserve`, `TestSuccessorOfAnExpiredLeaseDoesNotGrowBeyondTheReserve` and `TestEveryWayToFreeSpaceIsAdmittedOnAFullDisk`.
