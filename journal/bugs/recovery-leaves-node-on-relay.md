# After a recovery, a node reported through a peer for a minute

## Found by

An independent test, by a model.

## Symptom

For a minute after `controller recover`, `status` said that a node reaches no controller member, without any network fault. It did in 5 of 16 runs. Release 0.4.0 has it too.

## Cause

The timeouts of the outage make each node look for a relay. One that finds a peer before it tries the new leader stays with that peer for a minute, because the leader's address is unchanged.

## Fix

At the first answer from a new group, a node tries the leader directly, and returns to its peer if that fails. The problem then appeared in 0 of 16 runs.

Forgetting the timeouts at each answer without a leader would be wrong: a node that reaches only an isolated former leader would never use a peer.
A long outage that ends with the same leader, and without a recovery, can probably still show the symptom.

## Test

`TestRelayedNodeTriesTheLeaderOfARecoveredGroupOnce`.
