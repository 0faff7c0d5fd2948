# A release that could not start left its lock renewing

## Found by

An independent test of the repairs of write order, by a model.

## Symptom

`Commit` or `ReleaseLease` with an expired context failed, and the handle renewed until the client closed. Release 0.4.0 has it too.

## Cause

Only the start of a call ended its handles. The [previous repair](ended-session-keeps-released-handle.md) added one of the other paths.

## Fix

Go and Java end them wherever a valid call fails before its start, also at the limit of pending calls. Python ends them first.

## Test

`TestReleaseWithAnExpiredContextEndsItsHandle`. Java's limit has no test.
