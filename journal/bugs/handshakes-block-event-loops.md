# Handshakes blocked the event loops in a flood

## Found by

A comparison with 0.2.0 under [a packet limit](late-recovery-from-floods-and-faults.md), by a model.

## Symptom

A read flood of 3,000 new clients at 20,000 packets a second ended about three times as many leases as in 0.2.0.
Nodes reported stalled disks for seconds, although their logs were in memory.

## Cause

It is only partly known. In one goroutine dump of such a node, 191 handshakes and the clients' event loop waited for the server's mutex.
The loop takes it for each connection that it removes. Since 0.2.0, nodes accept faster and clients close stalled connections sooner,
which probably lengthens those waits. The runs do not single out one change.

## Fix

New clients first take a mutex of their own, so only one of them waits for the server's. A failed handshake no longer takes that for its removal.

These are all runs, on 6 cores of a shared machine, at a fixed capacity of 6,500. The flood lasted 30 s, at a TTL of 20 s.
The first three runs of the first three rows alternated, and the last three of `b302349` were between those of the fix.

| Build | Lost leases of 3,750; a lease can be lost again |
|---|---|
| 0.2.0 | 1,150; 116; 1,821 |
| `07dde3d` | 1,162; 397; 2,996 |
| `b302349` | 3,193; 3,967; 3,775; 3,450; 1,466; 3,726 |
| `b302349` with the fix | 1,815; 0; 426; 3,753; 312 |
| `b302349` with the goroutine dump | 3,276 |
| That, and 16 accepts for each round | 102; 1,399 |
| `b302349` with a client's stall timeout of 10 s | 634; 4,202 |
| Clients of 0.2.0, servers of `b302349` | 40 |
| Clients of `b302349`, servers of 0.2.0 | 560 |

**Partly open.** The runs are few and vary widely. One with the fix lost twice as many leases as the worst of 0.2.0, and four still reported stalled disks.
The median of failed calls was 78,000 with the fix, 85,000 without it, and 56,000 in 0.2.0.

## Test

`TestOnlyOneNewClientWaitsForTheServerMutex`

## Cost

A client's handshake takes one more mutex. One run of the reconnect storm with the fix lost no lease, and its longest wait was 12.5 s.

## What failed

The former stall timeout did not prevent the collapse. The former rate of accepts lost fewer leases here, but [loses them in a reconnect storm](paced-accepts-outlast-leases.md).
