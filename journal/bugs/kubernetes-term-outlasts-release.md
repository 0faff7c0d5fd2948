# A Kubernetes leader's term outlasted its own release

## Found by

An independent test of the Go client, by a model.

## Symptom

With `ReleaseOnCancel`, a rival started to lead while the old leader's `LimitToTerm` context was live, until the release's answer
arrived or the old deadline passed.

## Cause

The adapter closed the term only after a successful write, and each context noticed that at its next poll.

## Fix

The adapter cancels the term's contexts itself, before it sends any record that does not continue the term.

## Test

`TestTermEndsBeforeItsReleaseIsSent`

## Cost

None.
