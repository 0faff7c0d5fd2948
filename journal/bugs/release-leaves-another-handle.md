# A release left another handle of its lease valid

## Found by

An independent test of the native clients, by a model. The Go and Java forms were found by reading.

## Symptom

A Python client had two handles of one token, through `resume_lease`. After `release` of one, the other stayed valid beside the next holder, in a session without a limit.
In Go, a release by token ended only one handle before it was sent. In Java, a transaction on another `Client` left the handle that it released valid.

## Cause

Each path ended the handle that it had, or the first that it found, and not those of the key and token.

## Fix

Python's `release`, `transfer` and `Session.close`, and Go's `endReleased`, end all handles of the key and token before the request.
Java's `commit` ends those of the released leases that belong to other clients.

## Test

`test_release_ends_every_handle_of_its_lease`, `test_closed_session_ends_the_leases_of_its_second_handle`, `TestReleaseEndsEveryHandleOfItsLease`, `LeaseTest.releaseEndsEveryHandleOfItsLease`
