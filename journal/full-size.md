# Twice the rate on 48 machines

## Problem

On 48 machines release 0.1.0 had a read p99 of about 120 ms at 520,000 ops/s, and no room above that rate. The aims were half its median, a third of its p99,
and twice its rate within 150 ms. [Reads at replicas](hot-keys.md), [datagrams](datagram-path.md) and [shared peer connections](peer-packets.md) had each been
measured on 3 to 15 machines. This is their first run together at full size, at `2b891ab`, with datagrams on. It had 48 storage machines in 8 racks and 48 generators, all with 4 cores, 512 partitions, 40,000 workers, 400 schedulers and no TLS.

## Steady load

Both releases ran on the same machines with 20.9 GB each, and were loaded in turn. Each row is **one run** of 20 s, or of 15 s above 520,000. Latencies are p50 / p99 in ms.

| Release | ops/s | Reads | Renewals | Echo between storage machines | Packets for each operation | Packets received each second: mean, busiest | Server cores |
|---|---|---|---|---|---|---|---|
| 0.1.0 | 520,000 | 27 / 123 | 27 / 91 | 12 / 42 | 3.94 | 24,100; 39,900 | 0.68 |
| 0.2.0 | 520,000 | 20 / 56 | 21 / 59 | 8 / 25 | 3.05 | 17,900; 23,200 | 0.93 |
| 0.2.0 | 1,040,000 | 44 / 134 | 45 / 130 | 15 / 46 | 2.27 | 26,200; 33,000 | 1.00 |
| 0.2.0 | 1,300,000, with 169,871 rejected | 56 / 1,209 | 53 / 1,289 | 23 / 59 | 1.99 | 27,900; 32,200 | 1.03 |

The rate doubled. The median is 0.75 of the old one instead of 0.5, and the p99 0.46 instead of 0.33. The busiest machine has 1.3 times the mean's packets, where it had 1.65.

A read's mean of 22.2 ms at 520,000 ops/s:

| Stage | Mean, ms |
|---|---|
| The generator's lag, and the client | 0.6 |
| The client's two hops | 7.5 |
| The node's input queue | 1.8 |
| The confirmation | 11.9, of which 3.3 are in the two links' send queues |
| The response queue | 0.8 |

Without any queue of the store, 16 ms would remain, which is two echoes between storage machines. So half of the old median needs either
one round trip, whose prototype [lost its gain to its extra packets](hot-keys.md), or fewer packets, which shorten every hop through these tunnels.
Two copysets for each node would give 13%, at a cost in repair time.

## Faults at twice the rate

One run of 185 s at 1,040,000 ops/s, which is just under the highest rate that held. Its history of 202 million operations has no violation, with 96% of them linearized.
Checking it and the steady run took under three minutes on 8 cores.

| Fault | Longest wait | Failed operations | Renewal p99 |
|---|---|---|---|
| None | 2.1 s | 0 | 123 to 328 ms |
| The busiest owner pauses for 8 s | 4.6 s | 8 | 623 ms at the pause; 1.6 s seven seconds after its end |
| The hottest partition splits in 0.3 s, and a half moves in 3.2 s | 3.5 s | 1,408 | Falls from 885 to 130 ms |
| A node is stopped for 200 ms of each second | 2.3 s | 1,888 | At most 279 ms |
| 1,040,000 further reads a second, for 15 s | 15.9 s | 3.2 million | Up to 6.8 s; normal 4 s after the end |
| All clients are cut off for 5 s, and their connections closed | 18.9 s | 814,000 | Normal 19 s after the end |
| A rack and the leader are cut off and killed | 7.5 s | 965 | Normal after 4 s; up to 623 ms during the repair |

**322 of the 600,000 leases were lost, so this run fails.** The results do not say when. Only the flood and the reconnection had waits near the TTL of 20 s.
Three copies took 70 s, against a target of 60. After 55 s only 12 partitions lacked one.

The generators were at their limit too: their lag p99 was 3.1 s, and the flood ran on the same machines. One of the 48 lost 180 of the leases. That one also missed the flood's
start, so 47 generators flooded, and the flood has no merged result. Its set-up now has 10 s instead of 5. This does not clear the store, because a generator with a lag p99 of 176 ms lost 2 leases.

## What we had wrong

- **We expected the highest steady rate to survive the faults.** A cluster at its limit has no capacity for a backlog, and less for half a million new connections.
  Their handshakes made 498 of 513 partitions report a lagging replica.

## Open

- Partitions changed owners outside any fault, in the seconds of the first two rows' worst p99. We suspect the placement by load, which stops only while most nodes are saturated.
- The faults have not run at 520,000 ops/s, nor the steady load three times for 60 s. The scaling curve and the 1,000 machines are still those of 0.1.0.

## In the simulator

`TestBusyFullSizeClusterRecoversFromAClientOutage` is an expected failure that takes about 10 s. It has 48 nodes near their limits of CPU time and packets, with 165 clients and a p99 of 190 to 290 ms.
All clients are then cut off for 5 s. Seeds 1 to 10 ran on two builds. In all 20 runs a call waited about 15 s after the outage, which is its timeout, and no lease was lost.
Seven began 2 to 6 epochs, although no node had a fault. In the traced one, an owner was unreachable from both replicas a second after the clients' return.
Without the outage, seeds 1 to 5 pass on both builds.

Another 47 runs had 6 to 48 nodes, various limits, uniform or skewed reads, and steady load followed by that outage, a doubled load, both or neither.

- The outage began 21 to 128 epochs in each run with a packet limit, and none without one. The doubled load alone began none in its two runs.
- No owner changed under steady load, so the suspicion above is unconfirmed. That load lasted only 6 to 12 s, which may be too short for the placement by load.
- One run lost a lease, 1 of 2,192. So no test shows the lost leases.

The simulator has far fewer connections than the real run, so its waits may have another cause.

## The same faults on release 0.1.0

These single runs had 520,000 ops/s, on other machines of the same kind. No lease was lost, and no history had a violation.

| Run | Write p50, p99 | Read p50, p99 | Longest wait | Failed | Linearized |
|---|---|---|---|---|---|
| Steady for 60 s (median second) | 29, 98 ms | 29, 111 ms | 0.4 s | 0 | 46% of 53 million |
| Then all clients cut off for 4 to 7 s (all 92 s); normal 8 s later | 31 ms, 7.6 s | 32 ms, 8.4 s | 14.8 s | 4,273 | The same history |
| Every process restarted, rack by rack, in 57 s of 85 | 43, 234 ms | 41, 213 ms | 1.3 s | 0 | 100% of 49 million |
| Rack and leader lost, 105 s; three copies after 114 s | 37, 162 ms | 35, 179 ms | 1.8 s | 0 | 68% of 59 million |
| At 509,000 ops/s: the busiest owner paused for 8 s; a split and a move | | | 1.5 s; 0.6 s | 0 | 40% of 76 million |
