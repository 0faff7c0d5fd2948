# Which time counts against a lease

## Problem

Three demands pull apart. A lease must never expire before its holder's own deadline. An outage must not expire live holders, who
could not renew. And repeated failovers must not keep a dead holder for ever.

## Options

| Option | Early expiry | Outage expires live holders | Dead holder lives on |
|---|---|---|---|
| Replicate a wall-clock deadline | With clock skew or a step | Yes | No |
| Restart every TTL at each failover | No | No | Yes, if failovers are more frequent than the TTL |
| Checkpoint the remaining TTL in the log | No | No | No, but it adds writes in proportion to the leases |
| A clock on each copy that runs only while the partition serves | No | No | No |

These were compared by reasoning; only the last was built.

## Choice

Each copy stamps a renewal when it applies it, which is later than the holder sent it. The stamp is on a clock that advances with
the monotonic clock for at most 100 ms after the last tick that saw evidence of service: a reachable `current` replica on the
owner, and on a replica a reachable owner of the promised epoch that does not list the partition as halted. The clock is three integers, and nothing is replicated.

The bound per tick also covers faults that have nothing to do with failover. A paused process, or a monotonic clock that jumps,
adds at most 100 ms.

## A mistake avoided on paper

The first sketch advanced the clock only in the tick. A renewal applied just before a tick would then be stamped with the previous
tick's value, and be charged for time before it arrived: up to one tick early, and much more after a stall. The clock now advances
at every reading.

## A mistake that was built

At first a reachable owner was evidence enough. A learner or a recovering replica can reach an owner that has no quorum, so it counted
that outage, and expired the leases when it took over. Letting only `current` members count would have needed no message, but would
stop a learner's clock during every move. The owner's list of halted partitions is exact, and is empty in a healthy cluster.

## What it costs

A replica takes a silent owner for reachable during the 500 ms of the failure detector, so that much of each outage does count. A
copy that restarts knows no stamps, and starts full TTLs.
