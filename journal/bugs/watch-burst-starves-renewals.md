# A burst of events for HTTP watchers ended other clients' leases

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

200 watchers of one prefix on one node, 512 partitions and 8,000 puts, with the servers on two cores: a get through that node took 8 s, and a
Python client with no other endpoint lost all its 20 leases.

## Cause

A gateway had one client. The answer to a renewal waited on its connections behind up to 100,000 answers to polls.

## Fix

Watches and observers have a client of their own. In two runs of the same load, a get took at most 0.3 s, and no lease ended.

## Test

`TestWatchesAndOtherCallsUseDifferentClients` checks the separation. No automated test repeats the load.

## Cost

A node with HTTP or gRPC watches has a second connection to their owners. The watchers still need about 35 s for such a burst.
