# The cold start

## The problem

At [full size](target-size.md), 130,000 workers connect and acquire 15 leases each within a second, while the schedulers read. The backlog ended after 20 s, against a limit of 2.5 s.
The nodes lack packets, so we counted those first. That was half of the answer: the readers' packets and the nodes' own pauses cost more time than the workers' packets.

All runs are `bench --cold-start` with TLS, on one machine that other loads shared, with a network namespace for each node. Counters on the bridge sorted the packets.
The limited runs have a token bucket in each direction of each node, with a queue of 100 ms. Every answer was checked, and none was wrong.

| Set-up | Nodes, partitions | Packets a second for each node | Workers, schedulers | ops/s | Cores, half for the nodes |
|---|---|---|---|---|---|
| Small | 6, 64 | 1,500 | 500, 10 | 6,500 | 2 |
| Wide | 12, 128 | 3,000 | 2,000, 20 | 26,000 | 6 or 8 |

## A new worker's packets

200 workers on 12 nodes with 512 partitions, without a limit or reads; one run of each column. A worker has 8.7 owners there, and 13 at full size.
The counts are to and from the nodes. The 12 nodes shared one core, so all columns include a few pings and repetitions. We subtracted the generator's own connections, 0.7 and 0.6.

| Kind | Before | With versions in the accept | And fewer segments | Least for this protocol |
|---|---|---|---|---|
| TCP: SYN and FIN | 2.0, 2.0 | 2.0, 2.0 | 2.0, 2.0 | 2, 2 |
| TCP: bare ACKs | 6.6, 6.0 | 6.2, 4.9 | 5.1, 3.0 | 1, 0 |
| TCP: data | 7.2, 5.6 | 6.8, 5.3 | 4.3, 5.3 | 3, 3 |
| Joins and accepts | 10.4, 10.4 | 9.2, 9.2 | 9.4, 9.4 | 8.7, 8.7 |
| Probes, pings and route queries in packets | 12.8 | 3.9 | 3.4 | 0 |
| Acquisitions | 11.4 | 10.5 | 10.5 | 8.7 |
| Responses in packets | 24.1 | 14.2 | 13.4 | 8.7 |
| **All** | **50.4, 48.1** | **38.6, 35.6** | **34.7, 33.1** | **23.4, 22.4** |

The nodes' CPU time for each worker, in ms, is from `perf` with 300 workers; three alternating runs before and after all changes, between which other work changed the nodes too.
Replication is missing: it could not be told from the event loops, which filled the rest of the core.

| Kind | Before | After | Least |
|---|---|---|---|
| TLS handshake | 0.68 to 0.94 | 0.62 to 0.87 | [About 0.5](joined-connections.md#the-cost-of-a-new-worker), without the post-quantum exchange and with cached chains |
| The rest of the connection | 0.16 to 0.23 | 0.15 to 0.24 | Not estimated |
| Joins | 0.12 to 0.24 | 0.25 to 0.34 | 0.05, at 6 µs each |
| Routes | 0.05 | 0.03 to 0.04 | Half, with one lookup |
| Evaluating requests | 0.21 to 0.30 | 0.19 to 0.29 | Not estimated |
| Reading and sending packets | 0.72 to 0.91 | 0.55 to 0.70 | Four fifths, by the packets above |

So the CPU time has hardly changed. Listing 43 versions in each accept costs about half of what the probes' packets did.

## The changes

| Change | Why | Gain alone |
|---|---|---|
| The accept has the owner's commit versions | A first write needed a probe, which is a confirmed read and an exchange | 12 packets each way. Wide: acquisition p99 from 10.5 to 7.1 s, and the reads' backlog from 9.5 to 8.0 s (one pair) |
| The last TLS flight, `Hello` and the route query share a write; `TCP_QUICKACK` is off at the start | They were three segments, and Linux acknowledged each | 3.6 packets to the node and 1.9 back. No measurable time |
| A new client repeats a join no sooner than its handshake took | Joins waited in the queue for longer than their interval of 100 ms | Wide: from 11.8 to 10.4 joins for 8.7 owners (one pair). No measurable time |
| The write window measures `NOT_FOUND` too, and holds reads while none has an outcome | See below | Small: drops in the first seconds from 907 and 769 to 185 and 98. With only the first rule 832, with only the second 347 |
| A new client's granted lease reserves no slot | See below | Small: the reads' backlog from 6.6 and 8.0 s to 3.5 and 3.7 s |
| A new client's acquisitions wait for a slow commit, as renewals do | Owners rejected 0.6 attempts for each acquisition with 6 partitions, and 0.8 on twelve machines | Small with 6 partitions: the reads' backlog from 4.2 and 3.8 s to 3.8 and 3.5 s, which is within the noise |
| A delayed attempt's timeout is checked each second | A dropped read kept the backlog's timeout of 8 s after that had ended. On twelve machines, reads came in a burst from second 10 to 12. | In a unit test, its repetition follows the first prompt answer after 3.1 s instead of 7. Not measured alone on processes |

**The readers were the largest row.** With the probes gone, the backlog was nearly as long. A trace showed 37,000 packets of calls in the first two seconds, of the 72,000 that the links carry, and most had one read.
The [write window](packet-rate.md) took its queue delay only from successful reads. In a cold start most keys are absent, and once the queue overflows, replication stalls and nothing is answered.

**Then the links were idle.** From second 4 to second 6.5 the schedulers sent almost nothing. Under a [packet schedule](pauses.md), each batch reserves a slot for its client's next one.
A worker's acquisition reserved one too, which it never used, since renewals do not pause. So 2,000 workers kept the pause at its limit of 3 s for 20 schedulers.
A node keeps no state for a client there, so it takes a sequence number up to 256 as the sign of a new one. A client that acquires and releases in a loop soon exceeds that.

## Why the accept's versions are safe

No rule of the owner has changed. A seen version must be one that the partition had committed before the first attempt. A lower one only makes the owner's checks stricter, and a client already used versions that were 7 s old.

| Case | Result |
|---|---|
| An owner that has been replaced | Its version is committed, but may be too old for a retry at the new owner. So a node lists only partitions with a quorum, and none while its ticks have stopped, or for a second afterwards. |
| Ordered writes | One that the last tick's version does not cover is rejected, and starts again with the answer's version |
| Idempotency keys | As with a cached version. A repetition within a tick of a stored `QUOTA_EXCEEDED` gets that again. |
| Splits | The partition and the epoch must be those of the probe. Otherwise it is sent. |
| Restores | The cluster ID must match. A raise of the versions gives `OUTCOME_EXPIRED`, and the write starts again. |
| Accepted losses, and rollbacks of the controller | Only an owner that would answer a probe lists a version. It can be lost afterwards, like a probe's. |
| Watches, permits and other probes | They need a confirmed version, so the accept answers only the core's probe for a seen version |
| Rights | Every client may probe without a key, and only the ticket's holder can decrypt the accept |
| Release 0.4.0 | Its nodes list nothing, and its clients ignore the field. We ran both pairs. |

The simulator's clients take the same path, and 800 seeds of `random-datagrams` passed with 738 probes answered that way. No model was changed or checked again.

## Results

Alternating runs, from before the first five changes to after them. The backlog ends when the last second with a read p50 above 1 s has been answered.

| | Acquisition p99, s | The reads' backlog ends, s | Failed calls | Lost leases |
|---|---|---|---|---|
| Small, before | 7.3, 8.9, 7.3 | 9.5, 7.7, 10.0 | 231, 20, 1,154 | 0 |
| Small, after | 6.8, 6.0, 6.0 | 4.3, 4.5, 3.7 | 16, 0, 0 | 0 |
| Small, with all seven, afterwards | 6.0, 5.5, 5.8 | 3.6, 3.8, 4.1 | 1, 0, 0 | 0 |
| Wide, before | 9.4 | 9.2 | 172 | 0 |
| Wide, after | 6.6 | 4.6 | 5 | 0 |

In three earlier small pairs, other loads delayed the generator by up to 3.6 s. Their backlogs were 8.5, 8.1 and 9.2 s before, and 5.5, 4.0 and 12.0 s after.
With 1,100 workers and 2,200 reads a second on the small set-up, the acquisition p99 was 10.5 s, and the reads' backlog lasted 15 s. With 900 workers and real handles they were 7.6 and 4.5 s. Neither lost a lease.

## Lost leases

The clients had been given [their resend rules](recovery-invariants.md) before these runs, and no run lost a lease. So we had none to trace, and found these two faults by reading the code.

- **The generator** renewed a late acquisition at its next slot, up to a quarter of the TTL later. It now renews at once after half of the TTL, as a handle does.
  It stays stricter than a handle: it counts the TTL from the call's start, and counts the lease as held before that renewal.
- **[An unknown acquisition blocked its own holder](bugs/withdrawn-acquisition-blocks-its-holder.md).** That is fixed for handles. The generator calls `AcquireLease`, whose caller must resolve an unknown outcome. It does not, and counts the failures that follow.

## What lost

| Option | Result |
|---|---|
| Versions in the answer to `ROUTES` | Not built. It needs an exchange between all nodes and an age for each version, and saves no further packet while a join precedes the first request. |
| A request field that marks the probe | It passed all tests, but a node of release 0.4.0 rejects unknown fields. The transport now asks the core. |
| [One first lookup for the calls that start together](cold-start/one-first-lookup.patch) | Today the first call's lookup leaves alone. The patch saves a round trip and at most two packets each way, but no measurable time, and every client's first request would wait for a timer. The simulated `silent-endpoint` expects that request at once. |
| A longest pause of 1 s | Wide: the reads' backlog from 8.7 to 6.5 s (one pair). It hid the unused slots, and thousands of readers need longer pauses. |
| Omitting TCP's third ACK, and a reset in place of the FIN | Not built. The first distorts the round trip by which a node [replaces BBR](busy-node.md), and load balancers report the second as a failure. |

## What stands in the way

- **Joins are two fifths of a worker's packets in UDP.** A join that carried the acquisition would have to survive a replay, and would need its seen version from the routes.
- **The acquisition p99 stays near 6 s.** A new client's first pause is up to 4.5 s. An acquisition that the network drops is repeated late, presumably after its owner's pause and a second: 462 of 545 waited over 4 s in one trace.
- **Replication stalls in the first two seconds.** Handshakes fill the queue before a node can tell any client to wait, and commits then took 1.3 to 2.5 s.
- Python and Java still probe.
