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

## Cost

On four shared cores, the removal of 3 million keys took 36 and 39 s, against 22 s in one run of 0.4.0, in which 11 partitions failed over. That difference was not examined.
With 1 million keys it took 12.4 and 10.6 s, in turn with 13.4 and 13.1 s for 0.4.0. A run with 12 million keys overloaded those cores while it stored them, and has no result.
