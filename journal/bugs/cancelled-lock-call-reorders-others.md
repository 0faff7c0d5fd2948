# A cancelled lock call lets the next overtake earlier ones

## Found by

An independent test of the gateway, by a model.

## Symptom

At a round trip of 300 ms, the fourth of five calls was cancelled, and the fifth overtook earlier ones in 8 of 8 rounds. 0.2.0 kept their order.

## Cause

[`lockOrder`](probe-wait-reorders-lock-calls.md) kept only the latest call. If that was cancelled while earlier ones still waited, the next had no predecessor.

## Fix

It keeps a list of the calls. A cancelled or rejected one leaves it at once, and its successor waits for the call before it.

## Test

`TestCancelledLockCallKeepsTheOrderOfOthers`, `TestLockCallsKeepTheirIntervalsAfterAnyCancellations`.
On real processes, with one of the first four calls cancelled, 17 of 32 rounds were out of order. Now none is.

## Cost

Each `Lock` call takes a mutex of the node three times.
