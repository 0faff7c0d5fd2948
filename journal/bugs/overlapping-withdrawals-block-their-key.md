# Waiters that time out block their client's other calls on the key

## Found by

An independent test of the Java client, by a model. The Go client's case came from reading its code afterwards.

## Symptom

With a round trip of 30 ms, 100 waiters of one Java client timed out each second. Its `get` and `release` of that key failed after 15 s, its first waiter expired, and a later waiter got the lock.

The Go client needed one slow cancellation first. It adds a barrier only once a withdrawal has taken 500 ms, but each later one then waited that long behind the barrier, and so extended it. A cancellation counts as a release, so automatic renewals wait for it too.

## Cause

A barrier was a count for each key. A call therefore also waited for writes that began after it, and while those overlapped, the count never reached 0.

## Fix

A call waits only for earlier writes, as in Python. A later write is concurrent with it, so either order is correct.

- Java numbers its barriers, and a call notes the last number at its start. One barrier lasts from a write's failure to the end of its resolution or withdrawal.
- In Go, one write can have successive barriers: an abandoned call, its resolution, and the release of what it has acquired. So a barrier takes the position of its write's start, and `AbandonAfter` passes that on.

We rejected letting a cancellation skip the barriers. That breaks Go's cycle, but not a run of withdrawals that each take over 500 ms.

The Java calls now take 0.1 s, and the first waiter wins. Go's `Start` has one more increment and store.

## Test

`BarriersTest` and `TestOverlappingWithdrawalsHoldBackNoCallWithoutEnd`
