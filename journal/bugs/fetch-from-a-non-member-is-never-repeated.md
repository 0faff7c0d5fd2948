# A new owner never repeated its fetch from a node that is no member

## Found by

The simulator, in 1 of 201 new seeds of `TestServiceResumesAfterRandomFaultsUnderUnrestrictedLoad`.

## Symptom

A partition never served again, although all faults had ended. Each new epoch was superseded for making no progress.

## Cause

The owner lost its disk during a repair, and the learner had the longest log. The next owner fetched from it, but the entries were in its archive. A source then loads them and relies on a repeated fetch.
A fetch is repeated only after the source has echoed a later message, and that echo travels in a heartbeat. A node that shares no partition sends none.

## Fix

A fetch from a source without heartbeats is repeated after its timeout. The source's window bounds the replies in flight.

## Test

`TestFetchIsRepeatedWithoutAnEchoOnlyToASourceWithoutHeartbeats`
