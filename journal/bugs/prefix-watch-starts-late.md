# A prefix watch took over 10 s to start after a rack's loss

## Found by

An independent check of clients' requests against the promises, by a model.

## Symptom

After 6 of 18 nodes went silent, 7 to 10 of 60 Go clients with cached routes needed over 10 s for `Watch`. If only the clients were cut
from those nodes, all failed after 15 s. `List` took 0.4 and 3 s.

## Cause

The first response to `SUBSCRIBE` was due only after its `wait_ms` of 4 s. The subscription was readdressed before the owner became
suspected, so the client sought neither a new route nor a relay.

## Fix

That response is due at once. This alone failed: a node holds it for up to 500 ms if it cannot confirm another partition, and the client
resent the call each time before it arrived. So a resend, and the client's estimate of load, allow for that time.

## Test

`TestPrefixWatchStartsInTimeAfterARackLoss`, `TestHeldFirstCheckpointIsNeitherResentNorTakenForLoad`

## Cost

A node that takes over 250 ms for that response, and sends no other, is suspected until it responds, as with a slow read.

## Still open

A subscription visits the owners in turn, and each search for a relay takes 1.3 s, so 8 unreachable owners exceed 10 s.
Parallel searches were not tried. `TestPrefixWatchStartsInTimeIfManyOwnersNeedARelay` is an expected failure.

The same cause needs no fault. In an independent test of watches by a model, `Watch` on 48 healthy nodes timed out after 15 s over a round trip
of 250 ms, and took 6.7 s over one of 100 ms. No fix was tried. `TestPrefixWatchStartsInTimeOnManyDistantOwners` is an expected failure,
and `TestPrefixWatchStartsInTimeOnManyNearbyOwners` is its control.

## Outcome

[Push streams](../push-streams.md) are opened at all owners at once. Both expected failures pass.
