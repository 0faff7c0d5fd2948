# Java's `Watcher.poll` returns no buffered events without a timeout

## Found by

An independent test of the native clients, by a model.

## Symptom

Polls are empty. No event is lost.
Trigger: The timeout is `Duration.ZERO`.

## Cause

`next` completes its future through the event loop, and `poll` completes it with an empty list first.

## Fix

**Open.** Proposed: Complete the future at once if a page is ready.

## Test

`KnownIssuesTest.pollWithoutATimeoutReturnsBufferedEvents` is an expected failure.
