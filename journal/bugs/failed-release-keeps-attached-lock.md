# A failed release by token leaves an attached lock held

## Found by

An independent test of the clients, by a model.

## Symptom

The handle has ended, and the key stays held until its session ends.
Trigger: In Go, `ReleaseLease` or a `Commit` with a release fails, as in a cut. In Python and Java, a transaction with a release fails, also on a condition, and the block's exit then releases nothing.

## Cause

The handle rightly ends when the request starts. Go's `leaseIndex.endReleased` does not call `releaseLater`, and Python's `__aexit__` and Java's `close` take an ended handle for a released lease.

## Fix

**Open.** Proposed: Repeat the release of each attached handle that a request has ended, until an answer shows the end of its lease.

## Test

`TestAttachedLockIsFreedAfterAFailedReleaseByToken`, `test_exit_releases_an_attached_lock_after_a_failed_transaction`, `KnownIssuesTest.closeReleasesAnAttachedLockAfterAFailedTransaction` are expected failures.
