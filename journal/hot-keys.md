# Hot keys

## Problem

With Zipf 0.99 over 600,000 leases, one key has 6.75% of the reads. On three nodes that is harmless. On 48 nodes at 520,000 ops/s
it is 27,000 reads/s, where the mean node serves 10,800 requests, so that key's owner has about 3.5 times the mean load.

Nothing relieved it. A split cannot divide a key. Load balancing started at 50,000 requests/s, an estimate from loopback, and it kept
the owner counts even, so it could only have exchanged the hot node's cold partitions for other cold ones. Its tests had used large
rates or a lowered threshold, and the scaling runs had used `--skew 0`.

## Reads at replicas

| Option | Round trips | Share of a hot key's reads at the busiest node |
|---|---|---|
| The owner answers, after a replica's confirmation | 2 | All |
| **Read index:** any member answers. A replica first gets the owner's commit index. | 2 | A third |
| Paired read: the client asks the owner for the value, and a replica for the confirmation | 1 | All |
| The client asks any two members for the value, and takes the higher version. Not built. | 1, and a wait for each uncommitted write of the key | Two thirds |

An entry commits on any two copies, so one replica's log proves nothing: the replica must hear from the owner after the read has arrived.
That one exchange also does the work of a confirmation. The replica checks its own promise, the owner checks that it still serves, and
the two are a quorum of the epoch. So the owner answers at once and keeps no state, and one message covers all waiting reads of a partition.

The two are no quorum if the replica is excluded or is no member, or if the owner serves provisionally. The owner rejects those requests.
[The model](../spec/README.md#reads-at-replicas) has a counterexample for each. A lease expires by an entry, so a replica needs no clock for that.
The remaining time differs between the copies' lease clocks, so a GET that asks for it goes to the owner.

### Who decides

A read costs a replica about what it costs the owner, and the replica must apply entries at once instead of in batches. Spreading all
reads would therefore gain nothing on an even cluster. The owner decides, because it sees the partition's whole rate, and each peer message
carries the sender's request rate. A client sees only its own reads, and the controller would need a Raft entry for each change.

- The partition needs 1,000 reads/s and a quarter of its owner's requests, and the owner 1.5 times the replica's other load. Three nodes differ
  by less than that. The values are estimates; we did not search for better ones.
- Both loads are computed as if the owner served all reads. Otherwise spreading would remove its own cause, and oscillate.
- A node of 0.1.0 sends no request rate, and so is never selected. Mixed clusters need no other gate, because nothing new is stored.
- A slow replica used to delay nobody. It would now delay a third of a hot key's reads, so the owner omits a peer whose round trips stand out.

## Reads that share a request

A read may join only a request that has not left the process. The alternative is to keep one request in flight for each key, and let later reads
wait for the next. That merges more, but up to doubles a hot key's latency, and we did not build it. Joining an unsent request delays nothing.
It takes effect where requests wait anyway: in a batch, a write window or a throttle, and during a failover.

The first version broke three overload tests. Only a group's leader was in the throttle's queue, so its followers were never shed, and waited
for up to 15 s. They are now shed with it.

## Owners by load

A node that stays above 1.25 times the mean for 5 s hands partitions to their replicas until it is at 1.1 times the mean, or has nothing left
that helps. It takes none back. Each handover lowers the sum of the squared loads, and owner balancing raises no node above 1.1 times the mean,
so neither rule undoes the other. When the load becomes even, so do the owner counts.

A replica's reads count as its own load, so all three members of a hot partition give their other partitions away.
A floor of 1,000 requests/s remains, at which the random error of a one-second count is 3%.

## Measurements

Nine storage machines and nine generators, each a 4-core guest behind the tunnel of [docs/reference/scale.md](../docs/reference/scale.md), over TCP. 96 partitions, 112,500 leases,
7,500 workers and 400 schedulers. `--skew 1.4` gives the first key 2.2 times a node's mean load, near the 2.5 of 48 nodes.
The code was b458192 with temporary switches. Each figure is one run of 8 s, after 14 s of warm-up on a new cluster. No operation failed.
One further run was lost, because the script's `bootstrap` preceded the controller's start.

| 99,000 ops/s | Read p50, ms | Read p99 | Renewal p99 | Packets/s into the busiest node, in thousands |
|---|---|---|---|---|
| None of the three changes | 18, 20 | 53, 90 | 49, 71 | 43, 42 |
| Shared requests | 22 | 63 | 57 | 41 |
| Those and placement | 16 | 53 | 36 | 35 |
| Those and the read index | 14, 21 | 39, 48 | 41, 46 | 34, 34 |
| **All three** | 18, 16 | 46, 39 | 44, 38 | 28, 29 |
| All three, and paired reads at owners | 18, 16 | 69, 51 | 71, 54 | 39, 35 |

| 180,000 ops/s | Read p50, ms | Read p99 | Renewal p99 | Packets/s |
|---|---|---|---|---|
| None | 33, 31, 33 | 210, 186, 132 | 148, 134, 102 | 58, 58, 67 |
| Shared requests | 27 | 113 | 76 | 68 |
| Those and placement | 30, 22 | 91, 53 | 90, 57 | 49, 56 |
| Those and the read index | 33, 28 | 99, 71 | 88, 69 | 48, 46 |
| **All three** | 29, 28 | 69, 64 | 77, 60 | 37, 43 |
| All three, and paired reads | 52 | 513; the generators lagged | 515 | 49 |

The mean node received about 25,000 and 34,000 packets/s. Runs of one variant differ by up to 1.7 times, so the latencies do not rank placement
against the read index. The packet counts show that only both together bring the busiest node near the mean. None of it lowers the median much.

**Paired reads gained nothing** (65acf01, removed in the next commit). We had expected them to halve the median. The mean wait for a confirmation did fall from 10 to 4 ms.
But a confirmation between nodes shares its packet with other reads and with appends, and a client's does not. Packets for each operation rose from
4.1 to 4.8 at the nodes and from 2.8 to 4.0 at the generators, and every hop became slower: the renewals' median rose from 17 to 23 ms.
A network that is limited by distance would favor them. They would also weaken promise 3, since a replaced owner would send data and rely on the client to discard it.
That variant was never model-checked.

A first series used 2-core machines, on which the tunnel left the servers too little CPU time. Its single runs at 70,000 ops/s on 12 nodes had read p99s of 250 ms
with no change, 116 with placement, 126 with the read index, 93 with both, and 134 with paired reads too.

### Three nodes

In four runs of `fleet` at 30,000 ops/s on 16 partitions, no replica got a read and no partition moved. By calculation, 12% of the seeds put enough hot keys on one node
for a handover, and 3% for reads at replicas. On `batched` at 400,000 ops/s, shared requests removed 11% of the GETs. On that shared machine,
the CPU time for each operation did not change measurably, in the clients or in the servers.

Beside a node of 0.1.0, only the new replica got reads. A client of 0.1.0 sent none to a replica. Both histories passed `check`.

## What the first tests missed

1,000 simulator runs let five of ten mutants survive. Three were caught by a check that the mutation tool did not yet count. The other two need rare states: a replica that holds
an entry which never commits, and a former owner whose divergent log is longer than the read index. `read-before-commit` and `read-at-divergent-replica` build those.
