# A late release undid its caller's later renewal

## Found by

An independent test, by a model. Python's case was found by reading.

## Symptom

A release timed out, and its caller kept the lease and renewed it. The release then arrived, and another holder acquired the key 19.8 s before the first one's deadline.
That happened over HTTP with a permit, in Go with an idempotency key, and in Python's `resume_lease`.

## Cause

Three rules exempted releases or plain renewals from the order, each because no value is at stake. A deadline is state too.

## Fix

[One table](../conflicting-writes.md) tells what a late write can undo. The owner orders a release that has a permit, also against plain renewals and their repetitions.
A client's plain renewal waits for its unknown writes that can end that token, and for no others.

A release without a permit carries no proof of its age, so its token must not be used again.

## Test

`TestLateOrderedWriteUndoesNoLaterWriteOfAnyKind`, `TestLateOrderedReleaseFreesNoKeyBeforeTheDeadlineOfALaterRenewal`, `TestLateWriteWithAPermitUndoesNoLaterRenewal`,
`TestRenewalWaitsOnlyForAKeyedWriteThatCanEndItsLease` and `test_unknown_release_does_not_undo_the_next_renewal`
