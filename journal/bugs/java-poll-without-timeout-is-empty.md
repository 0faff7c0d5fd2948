# Java's `Watcher.poll` returns no buffered events without a timeout

## Found by

An independent test of the native clients, by a model.

## Symptom

Polls are empty. No event is lost.
Trigger: The timeout is `Duration.ZERO`.

## Cause

`next` completes its future through the event loop, and `poll` completes it with an empty list first.

## Fix

At its timeout, `poll` takes the buffered pages, or the watch's failure, itself.
Completing the future inside `next` would be shorter, but a chain of `thenAccept` calls could then recurse for as long as pages arrive.

## Test

`KeyOperationsTest.pollWithoutATimeoutReturnsBufferedEventsOnce`
