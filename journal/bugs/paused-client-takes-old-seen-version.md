# After a pause, a client's next write is unknown

## Found by

An independent test of clients' histories, by a model.

## Symptom

A Go client was paused for 35 s with a call in flight, and the owner was killed meanwhile. Its next put failed at once with `ErrUnknown`, and `Resolve` could not settle it: 6 of 8 writers, and 4 of 8 with 0.4.0.

## Cause

The age of a seen version counted from the reading of its response, which had waited in the socket. The write skipped its probe, its first attempt went to the dead owner, and the new one had dropped the outcomes of that time.

## Fix

All three clients count the age from the send time of the request. A probe gets a credit of 2 s. Without it, a client whose round trip is near the probe's timeout of 7 or 8 s would never start a write.

That made more explicit renewals probe in an overload, which [ended leases](probe-before-renewal-ends-leases.md).

## Test

`TestResponseThatHasWaitedForAPausedClientGivesNoSeenVersion`, `test_late_response_gives_no_seen_version` and `PathTest.ageOfASeenVersionCountsFromItsRequest`
