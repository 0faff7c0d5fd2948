# A single connection left slow nodes before they answered

## Found by

A seed of `TestServiceResumesAfterRandomFaultsUnderUnrestrictedLoad`, and then a test of real processes, by a model.

## Symptom

With `SingleConnection`, nodes that lacked CPU time lost most leases, and goodput fell to a tenth.

## Cause

The client left an endpoint after 1 s of silence or 2 s without an outcome. That closes the connection, so with a longer latency no answer ever arrived,
and each endpoint got all requests again. The client also left an endpoint whose writes only waited for their commits.

## Fix

Both times are 6 s if the last answer was slow, or the node has greeted but not yet answered. A probe tests the endpoint before it is left.

| Three nodes on one core, for 20 s | Lost leases before | After |
|---|---|---|
| 20,000 calls a second, 12% of the CPU time, 23,077 leases | 8,705 | 6 |
| 30,000 calls a second, 15% of the CPU time, 34,615 leases | 28,122 | 0 |

## Test

`TestSingleConnectionIsServedByNodesThatAreAllSlow`, `TestSingleConnectionKeepsAnEndpointWhoseWritesCommitSlowly`.
`TestSingleConnectionLeavesFailedEndpointsOfASlowCluster` bounds the cost.

## Cost

Under load, two failed endpoints in a row take 8.2 s instead of 3.5 s. An endpoint whose handshake takes over 1.25 s is still left, unless a slow answer has preceded it.
`TestSingleConnectionKeepsAnEndpointWhoseHandshakeIsSlow` is the expected failure: after a reset, with handshakes of 1.5 s at every endpoint, the client dials 8 times, and its call fails after 10 s.
In the same model, a new client leaves its first two endpoints at handshakes of 0.5 s, but its call succeeds.

## Outcome

[Pings and staggered dials](../pings-and-route-subscriptions.md) keep a handshake that is in progress, and a busy endpoint that answers pings. `TestSingleConnectionKeepsAnEndpointWhoseHandshakeIsSlow` passes.
