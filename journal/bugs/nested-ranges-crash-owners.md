# One etcd transaction of many ranges crashed two of three nodes

## Found by

An independent test, by a model.

## Symptom

A read of 1.1 MB was followed by 4,032 ranges that start at a key of 2,000 bytes. The owner panicked at a response of 9.3 MB, and the listener repeated the call at the next owner.

## Cause

Once the budget was spent, each further range got a remainder that named its first stored key, without a charge.

## Fix

A range that has not started keeps the keys of the request, so the call's size bounds the remainders. Listeners of 0.4.0 complete those as before.
A write whose effects or result are still too large is discarded and gets `TOO_LARGE`, and so does such a read.

## Test

`TestEntriesAndResponsesStayBoundedAtTheLimits`, `TestOversizedResponseFailsOnlyItsCall`, `TestOversizedWriteIsRejectedAndKeepsThePendingEntries`, `TestOversizedResponseLeavesAWriteInDoubt`
