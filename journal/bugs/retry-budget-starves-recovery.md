# The retry budget kept a light client from healthy nodes

## Found by

An independent test that recorded clients under faults, by a model, and two of the simulator's seeds.

## Symptom

After a rack's loss, light Go clients waited up to 17 s, and lost leases, while a new client was served in 10 ms. In the
simulator, a client asked its partition's new owner after 8 s, and then delayed its retries by 3.4 s.

## Cause

Retries, queries and dials shared one bucket. A query to the silent owner cost 8 tokens and a dial 16, so the queries took every
token first. Retries left a reserve for the dial, so they starved too. Departed nodes were dialed before replicas that had only
restarted, and a relay's late redirect counted as load, which made queries cost 36 tokens.

## Fix

Retries, queries and dials have a bucket each, and the reserve is gone. A dial costs 12 tokens, so 2.4 s. A replica that has not
been asked since the owner became suspected precedes other contacts. A relay's late rejection is no sample of load.

## Test

`TestQueriesToASilentOwnerDoNotDelayTheDialOfAReplica`, `TestSearchForARouteDoesNotDelayTheRetryOfAnother`,
`TestRestartedReplicaIsAskedBeforeDepartedNodes`, `TestLateRedirectOfARelayIsNoSignOfLoad`

## Cost

A client that fails in all three ways can send all three rates at once. The simulator's overload scenarios pass as many seeds as
before, with the same goodput.

## What failed

A dial every 2 s made an isolated worker address five nodes that own none of its keys, and each of those is a handshake when its
fleet returns. So a client whose partition's members have all left still needs 2.4 s for each silent contact.
