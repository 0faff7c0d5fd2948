# A Java write in an ended session could hang

## Found by

The project's own test `writeInAnEndedSessionAppliesNothing`, which timed out on a busy machine. No release had the bug.

## Symptom

The future of such a put or transaction never completed.

## Cause

The [check of the session](write-in-ended-session.md) called `Promise.fail` on the caller's thread. That adds to a list of the event loop without a lock, and the loop could clear the list meanwhile.

## Fix

The check completes the future directly, as the check of the limit of calls does.

## Test

That test now blocks the event loop, and requires the failure at once.
