# A batch of renewals of a large value kills one owner after another

## Found by

An independent test of the store, by a model.

## Symptom

20,000 renewals of one lease with a value of 1 MiB exhausted the owner's memory, and their retries that of the next owner.

## Cause

A renewal's entry omits the value, and admission charges the entry. The owner's pending record, and each copy's apply, handle the whole
value. Refreshes of waiters and repetitions under an idempotency key did the same.

## Fix

While a partition's pending records have 256 KiB or more, an entry includes a value above 256 bytes, so every limit on entries applies. A
repetition has no such entry form, and gets `OVERLOADED` then.

## Test

`TestPendingMemoryIsBoundedByTheSizeOfTheEntries`.

## Cost

Concurrent renewals of large values write those values to the log.
