# The search among departed nodes is slow

## Found by

A review of the client, by a model.

## Symptom

If no connected node responds, a client needs 2.4 s for each departed node that it knows.

## Cause

The retry budget pays for one such dial in that time.

## Fix

**Open.** A client cannot tell this case from an outage of its own network. Faster dials would add to the [storm](paced-accepts-outlast-leases.md) that follows one, which can end leases.

## Test

`TestSurvivorAmongManyDepartedNodesIsFoundInTime` is an expected failure.

## What failed

A dial every 0.8 s passes that test. But a worker then addresses eight nodes that own none of its keys in an outage of 5 s, against a limit of four
(`TestReconnectingClientAddressesItsOwners`), and the storm's last renewals already come within a second of their deadlines.
Returning the tokens of a dial that has timed out passes it too, but only because the test's dials always end after 3 s. With the real client's 10 s for
later dials, the wait falls from 19.9 s to 12.5 s, and a client has 14 dials pending after an outage of 30 s, instead of 5.

## Outcome

[Pings and staggered dials](../pings-and-route-subscriptions.md) find the survivor within 10 s, and the test passes. A worker now dials six other nodes in an outage of 5 s.
