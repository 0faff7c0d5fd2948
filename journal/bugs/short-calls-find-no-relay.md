# Under a partial cut, a light Go client with short timeouts found no relay

## Found by

An independent check of recorded requests, by a model.

## Symptom

Clients that were cut from one healthy node read random keys of it once a second, with a timeout of 200 ms. All their calls failed for up to 22 s, and for over 40 s at a lower rate. 0.2.0 has the bug too.

## Cause

The replicas were probed only once a route had been overdue for 1 s. Each call used another route, which left the poll when the call timed out.

## Fix

The replicas are also probed once the owner has been suspected for 1 s. The same calls now fail for 1.4 s.

## Test

`TestShortCallsToDifferentPartitionsFindARelay`

## Cost

Such a client sends the probes that a client with one waiting call already sent, under the same limits on their rate.
