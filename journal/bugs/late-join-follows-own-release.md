# An abandoned shared acquisition applied after its holder's release

## Found by

An independent test of the repairs of write order, by a model.

## Symptom

The late acquisition was attached, so it held a permit of the semaphore until its session ended.

## Cause

Only a join marked its holder's name.

## Fix

The removal of a holder's record marks it too, whatever its cause, and so does a renewal with a value.

## Test

`TestEachWriteOfItsOwnHolderOvertakesASharedAcquisition` and `TestWritesApplyOnceInOrderAndNeverAfterADefiniteFailure`.
