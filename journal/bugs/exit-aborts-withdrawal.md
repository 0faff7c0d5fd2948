# A program that exited after a cancelled `Lock` left its waiter queued

## Found by

A review of the project's own records, by a model.

## Symptom

A withdrawal took over 500 ms, as in a failover, and the Go program then exited. The waiter later got the lock for 4 s.
`epochkv lock` avoided that, but could take 5 s to exit after a signal, also after a second one.

## Cause

A withdrawal needs up to two commits. The library waits for 500 ms and continues in the background, which `Close` aborted. [The times](../unreliable-tests.md) are in another entry.

## Fix

`Close` waits for such a withdrawal, until 5 s after its start. A longer default for `Lock` itself would make every cancelled call overrun its context by that much in an outage.
A caller that sets `WithdrawalTimeout` has chosen its wait, so neither `epochkv lock` nor a node's shutdown waits twice. A program that exits without `Close` still leaves its waiter, like one that is killed.
The Python and Java clients keep their shorter waits.

A second signal ends the wait of `epochkv lock`. It counts only after 500 ms, because `timeout` sends each signal twice.

## Test

`TestCloseWaitsForTheWithdrawalOfACancelledLock`, `TestWithdrawalDelaysTheCloseThroughAFailoverButNotAnOutage` and `TestSecondSignalEndsTheWithdrawalOfALock`.
The second replaces an expected failure that required the wait of `Lock` itself.
