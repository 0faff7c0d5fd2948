# The end of a large session failed over a healthy node

## Found by

An independent test, by a model.

## Symptom

A session with 3 million keys was closed. One node stalled for 0.6 s, lost all its partitions, and grew from 0.7 to 2 GiB.

## Cause

The session's owner made a notice for each remembered question in one step. The keys' owners then kept a copy of each answer for up to 20 s after the key's removal.

## Fix

The owner queues the list of askers, and makes the notices as it sends them. The answers about one session are shared, and dropped with their keys. The node now grows from 686 to 773 MiB, with no failover.

## Test

`TestEndOfASessionMakesItsNoticesWhenTheyAreTaken`
