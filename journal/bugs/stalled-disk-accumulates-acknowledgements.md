# A stalled disk accumulated acknowledgements without a bound

## Found by

A review of the code, by a model.

## Symptom

In a unit test, 10,000 repetitions of an append left 10,000 waiting acknowledgements. An owner repeats one five times a second for each partition.

## Cause

Each repetition added a `syncPoint` and a waiter of the log. It logs nothing, so the limit on unwritten bytes did not apply.

## Fix

Once 64 of them wait, a copy adds none that equals the last one. That one reports the same state, and no later.

## Test

`TestRepeatedAppendsDuringADiskStallTakeBoundedMemory`.

## Cost

None.
