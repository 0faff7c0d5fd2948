# Two Kubernetes leaders ran after the election's key was deleted

## Found by

An independent test of the clients, by a model.

## Symptom

After `epochkv delete --prefix`, a rival created a new record at once, and led beside the old leader in 10 of 20 elections.

## Cause

`Create` took an absent key for an election without a leader.

## Fix

`Create` writes a placeholder without a holder. A candidate replaces it a lease duration after first seeing it, conditional on its version,
so a further deletion restarts the wait. A candidate with a shorter `LeaseDuration` than the leader's would still lead early, so each
term first raises the fence of `KEY/lease-duration{KEY}` to its duration in seconds. The fence outlives the deletion, and a candidate waits for at least that long, and for its own duration.
A restored record has the same wait. Leaders of adapters before 0.3.0 raise no fence.

## Test

`TestDeletedRecordIsNotCreatedEarly`, `TestNewCandidateDoesNotLeadBesideTheLeaderOfADeletedRecord`,
`TestCandidateWaitsForTheLongerDurationOfADeletedRecord`, `TestPlaceholderOfAShorterDurationDoesNotShortenTheWait`.
From release 0.5.0 on, servers [reject the protocol version](../oldest-supported-release.md#raising-the-floor-to-040) of such an adapter: `TestProtocolVersionIsNegotiated`.

## Cost

At the first election, and after a deletion, nobody leads for the longest lease duration so far. Each term starts with one more write.
The fence stays until `fence reset`. A key with a brace or over 2,039 bytes cannot be a tag, and its fence is `KEY/lease-duration`.
Unless that key has a tag, a term then needs a second partition for its start.
Above a quota, no term starts until that fence exists: one without it would be unprotected.
Both remain, because two leaders are worse: `TestFenceIsInThePartitionOfAKeyThatCannotBeATag` and `TestFirstFenceIsCreatedAboveAQuota` are expected failures.

## What failed

A wait only in candidates that had seen a record left out those that started after the deletion. A wait without a write misses a creation and a deletion
between two reads.

The first version used the election key's own fence, which programs may use. It also let a candidate with the longest duration wait only for that of the placeholder's creator.
The second had no tag, so an outage of an unrelated partition blocked every takeover, as an independent test by a model showed. `TestTermNeedsOnlyThePartitionOfItsKey` covers that.

## Outcome

No cluster serves at version 1 any more. The case of an adapter of 0.2.0 remains: [the oldest supported release](../oldest-supported-release.md) shows why a server can neither reject nor cover it.
