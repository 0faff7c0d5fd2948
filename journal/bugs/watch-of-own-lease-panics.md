# The Go client panicked when a watch reported the end of its own lease

## Found by

An independent test of the Go client, by a model.

## Symptom

`panic: call ID 3 has the slot of call ID 7`, on the client's own goroutine, if a lease was revoked while its renewal was in
flight and the same client watched its key. `epochkv lock` has such a watch, and exited with 2 in 8 of 240 revocations.

## Cause

`followRepetition` ended the handle while the watch's attempt was out of the attempt table. That cancelled the renewal, whose
RESOLVE took the free slot.

## Fix

The attempt returns to the table first. Nothing else between its removal and its return starts a call.

## Test

`TestRepeatedWatchReportsLossDuringRenewal`

## Cost

None.
