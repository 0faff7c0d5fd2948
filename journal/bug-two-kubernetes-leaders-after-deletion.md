# Two Kubernetes leaders ran after the election's key was deleted

## Found by

An independent test of the clients, by a model.

## Symptom

After `epochkv delete --prefix`, a rival created a new record at once, and led beside the old leader in 10 of 20 elections.

## Cause

`Create` took an absent key for an election without a leader.

## Fix

`Create` writes a placeholder without a holder. A candidate replaces it a lease duration after first seeing it, conditional on its version,
so a further deletion restarts the wait. A candidate that never saw the deleted record assumes its own `LeaseDuration`.

## Test

`TestDeletedRecordIsNotCreatedEarly`, `TestNewCandidateDoesNotLeadBesideTheLeaderOfADeletedRecord`.

## Cost

At the first election, and after a deletion, nobody leads for a lease duration.

## What failed

A wait only in candidates that had seen a record left out those that started after the deletion. A wait without a write misses a creation and a deletion
between two reads. A fence would outlive the deletion, but it is never collected, and the cluster rejects it at version 1.
