# Java sends a large put twice on a slow link

## Found by

An independent test of the clients, by a model.

## Symptom

At 900 kbit/s, a put of 1 MB succeeded after 9.2 s, but the client sent 2.08 MB.

## Cause

A ping waits behind the upload, so its answer arrives just before the commit. `Engine.checkAttempt` took an answered ping that had left long after the attempt as proof of its loss.

## Fix

The first such answer now marks the end of the upload. Only a ping that leaves over 1 s later shows a loss. The client sends 1.05 MB. A large request that a node drops is repeated 1 s later than before.

## Test

`PathTest.firstAnsweredPingDoesNotRepeatALargePut`. `largePutOnASlowLinkIsSentOnce` now counts bytes too, but it passed before the fix, so it does not reproduce the order of the two responses.
