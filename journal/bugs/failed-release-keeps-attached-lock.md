# A failed release by token left an attached lock held

## Found by

An independent test of the clients, by a model.

## Symptom

The handle had ended, and the key stayed held until its session ended. The trigger was a release by token, alone or in a transaction, that failed in a cut or on a condition.
In Python and Java, the exit of the lock's block then released nothing.

## Cause

The handle rightly ends when the request starts. Only `Lease.Release` repeated a failure, and Python's `__aexit__` and Java's `close` took an ended handle for a released lease.

## Fix

Each client keeps such a lease as an *orphan*, until an answer shows its end, the caller resumes it, or its session ends. One TTL of the lease after the last request with its token, it releases the orphan, until that succeeds.
A release at once would break a caller that repeats its transaction after a false condition. The TTL is the time that this caller has without a session too.
No resumption succeeds while that release can still apply. The first version [missed concurrent requests](release-behind-resumed-handle.md).

The exit of a block releases an orphan at once, also one without a session. It does not while the transaction is unfinished, which the release would make fail.

Two other paths had the same mistake. Go detached an attached handle whose deadline it saw pass while a renewal of the session succeeded. Java did not release after a transfer that the owner had rejected.

## Test

The conformance case `failed-release`, `TestAttachedLockIsFreedAfterAFailedReleaseByToken`, `internal/clientcore/orphans_test.go`, `python/tests/test_orphans.py` and `OrphansTest`.
