# Go accepted a limit of 0, and conflicting permit counts

## Found by

An independent test of the clients, by a model.

## Symptom

`RunWithinLimit` with a limit of 0 ran its job. `WithPermits(2)` beside `WithPermits(5)` admitted five holders.

## Cause

A count of 0 means an exclusive lease, and `mergeOptions` kept the last count.

## Fix

Both are `ErrInvalid`, and so is `WithPermits(0)`. Python and Java already rejected 0.

## Test

`TestOptionsAreEnforcedOrRejected`, `TestLimitOfZeroRunsNothing`
