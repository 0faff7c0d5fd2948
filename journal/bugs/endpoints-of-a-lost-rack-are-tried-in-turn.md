# The endpoints of a lost rack were tried in turn

## Found by

An independent test of the clients, by a model.

## Symptom

With `SingleConnection` and three racks of six nodes, the loss of a rack delayed calls for 12 to 15 s. A new client needed up to 9.7 s for its first route.

## Cause

The client tried its endpoints in the order of their names, in which a rack's nodes are often neighbors. Each costs 1.5 to 2 s, and the first
[6 s under load](single-connection-leaves-slow-nodes.md).

## Fix

It steps through the sorted endpoints by the golden ratio, which separates both consecutive and alternating racks.

## Test

`TestEndpointsOfALostRackDelayNoCallForLong`
`TestFailedEndpointsThatAreAdjacentInTheOrderDelayNoCallForLong` is an expected failure.

## Cost

None. A client does not know the racks, so with unrelated names several endpoints of one rack can still follow each other.

## Outcome

[Pings and staggered dials](../pings-and-route-subscriptions.md) start the next dial after at most 1 s, and keep the earlier ones. Both tests pass.
