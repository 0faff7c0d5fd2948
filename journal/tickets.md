# One handshake for each worker

## The problem

A worker kept a TLS connection to each owner of its leases, about 13 of 48 nodes, and its [datagram sessions](datagram-path.md) ended with those connections.
A failover or a network cut therefore cost handshakes at the worst moment. In the simulator, [they caused every lost lease](simulated-peak.md#causes), and a new owner had to cost about 0.1 ms.

## The design

[protocol.md](../docs/internals/protocol.md#datagrams) has the formats, and [client.md](../docs/internals/client.md#udp) the client's rules.
These were the choices. The alternatives were not built unless a section below says so.

| Choice | Alternative | Reason |
|---|---|---|
| Cluster keys are soft state, which nodes report and the leader merges | An entry in the controller's log | They reach no disk, backup or format, and outlast the loss of the controller. Only a restart of all processes loses them. |
| The ticket comes in the greeting | An operation `TICKET`, as [first specified](protocol-version-3.md#tickets) | It needs no route, right or request, and the first route query shares its round trip. |
| A join has no HMAC | One under the secret | The ticket is authenticated already, and a copied join is as good to an attacker as a forged one. The join's only parameter, its size, enters the key. |
| The node keeps a pending session | A stateless cookie | A cookie lets a replayed first packet create the session again, with the same key, after an eviction. That would apply a first attempt twice. |
| One key for both directions, with the kind in the nonce | A key for each | Go's AES-GCM takes 768 bytes for each key, which is most of a session. |
| A header of our own | ESP's | It has a kind and a lane that the kernel can steer by, and saves the trailer. |
| Sequence numbers for each lane | One counter | Sockets reorder the lanes, so renewals would push waiting reads out of the replay window. |
| Responses of up to 16 KiB span packets | One packet, then TCP | Routes and redirects can exceed a packet, and must cost no handshake in a failover. |
| The second join has 1,200 bytes | Always 1,400, or always 1,200 | The first would leave every client behind WireGuard on TCP. The second costs busy clients a sixth more packets. |
| The client reads ICMP errors | Timeouts only | A killed process would otherwise be noticed after 200 ms instead of at once. |
| A limit on unanswered requests, with the excess on TCP | Congestion control of our own | A client with that many requests is one of few, and TCP batches well. The limit counts from the highest answered call, so losses do not shrink it. |

## Telling blocked UDP from an outage

Both look like silence, and a wrong guess is expensive in either direction. A timeout that moves a client to TCP turns every network cut into the
handshake storm that tickets exist to prevent. No fallback loses leases behind a firewall.

The evidence for a block is that TCP works while UDP does not, at the same time. So one probe for each client competes with joins, and waits between
the SYN-ACK and the ClientHello. When a cut ends, the node pays at most for an accept of TCP and a join.

**The first version probed after 500 ms, and that was wrong.** It passed the simulator, whose clients have unlimited CPU time. With 130,000 real workers at 400,000 ops/s, a cut of 5 s
saturated the generators for good, and 27,551 leases ended (one invalid run). These are single runs of 8,000 workers on one shared core, at 9,000 ops/s with a cut of about 5 s:

| Change, each on top of the last | Nodes | Further handshakes | Failed calls | Recovery |
|---|---|---|---|---|
| A probe after 500 ms | 12 | About 2,300 | 171,123 | None in 15 s |
| After a third to half of the call's timeout; `IP_BIND_ADDRESS_NO_PORT`, since `bind` had 20% of the samples | 6 | About 600 | 184,434 | None in 15 s |
| A `Poller` runs its clients' timers after their input, and polls more than 64 UDP sockets in a round | 6 | 2 with a ticket | 0 | 3 s |

So the probes were not the main cause. Thousands of timers' goroutines ran before the loop that would have read the answers, and each timeout caused more work.
The handshakes of the first two rows include up to 150 for reading the metrics.

**The later probe leaves less time when UDP really is blocked,** and all clients then dial all owners. `TestPeakFleetUDPBlock` has 1,935 leases at half of the capacity, and 2,850 at 73%:

| A blocked client dials | Lost leases at half | At 73% |
|---|---|---|
| Every owner at once (2 seeds) | 484 to 641 | 1,151 to 1,252 |
| **One at a time, pausing 4 times the excess over its shortest handshake** (4 seeds) | 0 | 8 to 26 |
| 10 times | 0 to 19 | 3 to 31 |
| 25 times | 19 to 84 | 78 to 140 |

Renewals still wait for up to 14.5 s of their 15. The core relays meanwhile, but each new connection postpones its search for a relay by a second.
**Real processes still lose leases.** `fleet-udp-block` at 87,000 ops/s lost 5,513 of 100,380 in one valid run, without a failover. An invalid run before these changes, at 130,000, had lost 146,706 of 150,000.
The complete remedy is probably to carry joins and packets on plain TCP connections, which would cost an accept instead of a handshake. [Joined connections](joined-connections.md) later replaced the pacing.

## Tickets against resumption

A resumed handshake takes 400 to 460 µs of a server's CPU time, a full one 650 to 750, and a join 6. That is without system calls, in three runs on a shared core.
Without the hybrid key exchange a resumption takes 310 to 320 µs; we kept the exchange, because a refused resumption would lose it too.

These are the short simulated scenarios on 12 nodes, with seeds 1 to 3. The model charges 2 ms, 1.4 ms and 30 µs.

| | Full handshakes | Resumption | Tickets |
|---|---|---|---|
| Zone loss: longest renewal wait, s | 4.1 to 4.6 | 2.4 to 3.2 | 0.6 |
| Reconnect: lost leases of 2,490 | 94 to 252 | 13 to 45 | 0 |
| Reconnect: all renewed after, s | 15 to 19 | 13.5 to 17 | 2.2 to 2.3 |
| Cold start: failed calls | 6,627 to 9,807 | 7,212 to 9,273 | 0 |
| Cold start of 168 clients: completed handshakes | 1,244 to 1,395 | 1,535 to 1,543 | 168 to 178 |

Resumption saves at most 40%, where an owner had to become 20 times cheaper. It stays for networks without UDP.

## The cost of a worker

One run of `bench/run --wide --worker-cost 10000` on a quiet machine, beside [0.3.0's one run](peak-scenarios.md#the-cost-of-a-worker):

| With 12 nodes | 0.3.0 | Tickets | Target |
|---|---|---|---|
| Server CPU time, ms | 11.8 | 3.3 | 2.4 |
| A node's memory, KiB | 21.3 | 3.0 | 4, with 48 nodes |

**The CPU time misses its target.** It includes the worker's 15 acquisitions, and about 14 probes for their seen versions, none of which batch.
In a profile on shared cores, the handshake had 14% of the samples, and all reading of packets, joins included, under 5%. What remains to save is the probes, each of which is a confirmed read.

A client with 15 leases on 12 nodes holds 39 KB of heap and one socket. Its sessions are a quarter of that. A packet and its answer take 0.8 µs in both sides' sessions, and allocate nothing.

## 130,000 workers

`bench/peak --workers 130000 --zone-cores 4` holds 1,950,000 leases on 12 nodes and one 32-core machine. **No run has passed, and none was valid.**

| Scenario | ops/s, TTL | Steal | Result |
|---|---|---|---|
| `fleet-reconnect`, with the first probes and timers | 400,000, 85 s | 2.5% | 27,551 leases lost, no recovery |
| `fleet-reconnect` | 240,000, 141 s | 9.8% | No lease lost, and the history passed. A renewal waited 12.9 s against a limit of 8, 74,307 reads failed, 6 healthy owners were failed over, and the p99 was 11 s when it should have recovered. |
| Both scenarios | 200,000, 169 s | | Our own limits of 290 and 260 s ended them without a result. A run takes over 6 minutes. |

The generators' cores were full in both finished runs, and the second had a p99 of 410 ms before its fault. In a cut, each worker sends about four packets a second, most of them pings.
A repetition needs a lower rate and a quiet host. `fleet-cold-start` has no result at this size; 8,000 workers on one core acquired their leases from 6 nodes within 13 s, with one ticket each and no failure.

## What else failed

- **A window of 128 requests** sent a scheduler's backlog to TCP after each outage: 24 handshakes in the simulated reconnect, and none with 512.
- **A replay window of 64** then lost all but the end of that backlog whenever the network reordered it. It is now 960.
- **Packets and TCP side by side** cost a `batched` client on one shared core a read p99 of 26 to 77 ms, against 11 to 27 with TCP alone. Calls now stay on a busy connection, which gave 13 to 31 (three noisy runs each).
- **A slow first handshake** made a client dial further nodes, so 168 clients completed 377 handshakes. A ticket now closes the others.
- **A new leader created a key at its first report.** If that came from a restarted node, such keys displaced the real one. It now waits for the nodes that are not silent.
- **Replacing an authority did not end a former member's access,** because it knew the cluster key, and could name any authority in a ticket. Keys now list their authorities.
