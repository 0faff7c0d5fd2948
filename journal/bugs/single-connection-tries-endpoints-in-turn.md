# A single connection tried its endpoints in turn

## Found by

An independent test that recorded clients under partial cuts, by a model.

## Symptom

With `SingleConnection`, calls waited up to 15 s, and leases ended, while one of six endpoints reached the owner.
Repeated calls with short timeouts failed for 10 to 13 s.

## Cause

Each endpoint that did not serve cost up to 2 s, and under load 6 s.

## Fix

**Open.** A client cannot tell failed endpoints from an outage, after which faster dials overload the nodes.

## Test

`TestSingleConnectionFindsTheOnlyEndpointThatReachesTheOwner` and `TestFailedEndpointsThatAreAdjacentInTheOrderDelayNoCallForLong` are expected failures.

## What failed

If a second endpoint brought no outcome within 500 ms, the client probed three others at once: six in all, and then one every 2.4 s.
That passed both tests and the simulator. These are single runs with eight nodes and a TTL of 10 s, on three cores that also ran builds:

| Fault | Lost leases, in turn | With probes | Dials, in turn | With probes |
|---|---|---|---|---|
| 100 clients are cut from seven endpoints | 17 | 0 | 319 | 391 |
| 2,000 clients are cut from all for 5 s | 985 | 1,852 | 4,626 | 34,574 |
| The same, without the builds | 0 | 951 | 6,885 | 23,965 |

Probing only while the current endpoint responds promptly was not tried.

## Outcome

[Pings and staggered dials](../pings-and-route-subscriptions.md) try one more endpoint in each second, and both tests pass. The run with 2,000 clients was not repeated.
