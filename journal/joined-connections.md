# Connections without a handshake

## The problem

When a firewall began to block UDP, every client made a TLS handshake with each of its owners. [`fleet-udp-block` lost 5,513 of 100,380 leases](tickets.md#telling-blocked-udp-from-an-outage),
although clients paced their dials. Resumption saves only a third of a handshake, because Go's TLS has no mode without a key exchange.

## The design

[protocol.md](../docs/internals/protocol.md#joined-connections) has the format. Only the last option was built.

| Option | Why it lost or won |
|---|---|
| The sealed packets on plain TCP, as first proposed | Large requests and watches would still need TLS, so a path would have two connections. The node would need a second reader with its own backpressure. |
| TLS with only a pre-shared key (`psk_ke`) | The standard library refuses it. |
| **A join, and then AES-GCM records under the usual frames** | Above the record layer it is the same connection, with its limits, buffers and rights. So it serves watches and lock waiters too. |

- **A joined connection gets no ticket and carries no member's messages.** Whoever has a cluster key could otherwise exchange it for the next.
- **A ticket is renewed on a connection of its own.** It used the path's only connection, which a blocked client never has free. Such a client's ticket would have expired, and with it all its connections at once.
- **The client ends the connection with its ticket too.** The first version left that to the node. A model that reviewed it found that a former member could then serve a client for ever.
  It found no other fault in the labels, nonces, change of keys, replay protection or rights.
- **A failed join is followed by TLS in the same dial,** since a proxy that routes by SNI, or a firewall, may pass nothing else.
- **The pacing of a blocked client's dials is gone.**

**The price is forward secrecy.** Watches and large values had it, and now share the fate of packets: a cluster key, which is in the nodes' memory for 25 hours, decrypts them. `TCPOnly` keeps TLS everywhere.

## Measurements

One node on one core of a shared machine; three rounds of 3,200 connections each, up to their greetings, with system calls:

| CPU time, µs | Full handshake | Resumed | Joined |
|---|---|---|---|
| Node | 761, 834, 798 | 518, 547, 605 | 112, 98, 95 |
| Client | 830, 906, 917 | 660, 715, 764 | 141, 147, 146 |

The simulator charges 2.5 times the first two, and 300 µs for a joined connection. `TestPeakFleetUDPBlock`:

| | Lost leases at half of the capacity | At 73% (`-load 1.1`) | Longest renewal, s |
|---|---|---|---|
| Resumption with paced dials (4 seeds) | 0 of 1,935 | 8 to 26 of 2,850 | Up to 14.5 |
| **Joined connections** (3 and 2 seeds) | 0 | 0 | 12.1 to 13.0; 14.0 and 14.7 |
| The same, with a probe after 25 to 38% of the timeout instead of 33 to 50% (2 seeds) | | 0 | 12.9 and 13.8 |
| After 33 to 40%, on a later commit (2 seeds each) | 0 | 0 | 11.8 and 11.9; 15.0 and 15.3 |
| That, and half the wait before the join | 0 | 0 | 12.6 and 12.7; 14.0 and 14.5 |

The full form ran once each at 87,300 ops/s on a 32-core machine, at `dd868b1b`. Neither run was valid.

| | Invalid because of | Lost leases of 100,725 | Failed calls | Longest renewal |
|---|---|---|---|---|
| `fleet-udp-block` | Steal 7.3%, generators at 97% | **5**, where 5,513 were lost before | 164,114 | 15.0 s |
| `fleet-without-udp` | Steal 1.9% | 0 | 0 | 111 ms |

The short form ran at 14,000 ops/s with 1,076 workers, and with one core for the generators instead of two. The versions alternated. The generators' core was full and the steal time was 13 to 38%, so no run is valid.

| | Resumption with paced dials | Joined connections |
|---|---|---|
| `fleet-udp-block`: lost leases of 16,140 | 10,986; 10,536; 10,079 | 0; 0; 0 |
| Its failed calls | 6,116; 5,053; 4,328 | 0; 0; 0 |
| Its longest renewal, s | 17.3 to 18.1 | 10.1 to 10.2 |
| `fleet-without-udp`: lost leases; longest renewal, s | 0; 11.5 | 0; 1.6, and 0; 6.1. The first run ended below the rate. |

At 20,000 ops/s and 40% of steal time, joined connections lost 18,462 of 23,070 leases in one run. We did not check that TCP sustains that rate there.

**The margin is thin.** Up to 62% of a call's timeout passes before the client concludes that UDP is blocked. We kept that: with the earlier probe, nearly every client would dial in a cut of 5 s, which is far more common. A narrower range only concentrates the dials.
The clients made about 1,500 dials where their owners needed about 1,150; we infer that the rest were searches for routes.

## Single connections

[2,000 `SingleConnection` clients lost leases after a cut of 5 s](breaking-the-new-mechanisms.md#single-connections-after-a-cut), more than those of 0.3.0. Each had two pending dials, and both became handshakes.
`TestPeakFleetReconnect -single-connection -workers 400 -reads 0` shows it, with seeds 1 to 3:

| Change, each on top of the last | Handshakes begun, for 404 clients | Lost leases of 6,000 | All renewed after, s |
|---|---|---|---|
| | 967 to 976 | 121, 178, 200 | Over 15 |
| The first accepted dial ends the others | 593 to 612 | 423, 46, 263 | Over 13 |
| **The client keeps a ticket, and joins** | 0 | 0 | 3.6 to 3.7 |

So fewer dials alone gained nothing there. On real processes, six nodes shared two cores, and leases had a TTL of 10 s. The runs alternated, on a machine whose steal time reached 50%, so none is valid:

| Lost leases; accepted connections | The client of 0.3.0 | Now |
|---|---|---|
| TLS, the clients on three other cores | 270, 783, 363; 3,400 to 5,100 | 0, 0, 0; 2,000 to 4,200 |
| No TLS, the clients in one process on the nodes' cores | 1,415, 1,818, 1,645; 5,200 to 7,300 | 1,861, 1,857, 1,899; 8,100 to 11,400 |

**The second row is still worse than 0.3.0.** There the clients' process lacks the CPU time, and takes its own delay for the nodes' silence: it abandons dials that the kernel has completed.
[Lengthening the timeouts by the timers' lag](joined-connections/timer-lag.patch) gained nothing (1,824 to 1,957 lost). We infer that Go runs a timer's goroutine ahead of those that wait for sockets, so that the timers are not late.
A `Poller` reads its sockets before it runs timers, but does not see dials.

## The cost of a new worker

One valid run each of `bench/run --wide --worker-cost 10000`, at `dd868b1b`, beside [0.3.0's](peak-scenarios.md#the-cost-of-a-worker):

| Nodes | Server CPU time, ms | 0.3.0 | A node's memory, KiB | 0.3.0 |
|---|---|---|---|---|
| 12 | 3.04 | 11.8 | 2.2 | 21.3 |
| 48, on 12 cores | 7.21 | 20.2 | 1.7 | 9.1 |

**The CPU time is 0.26 times that of 0.3.0, and misses its target of 0.2.** We changed nothing for it. The memory is within its 4 KiB.
In a profile of a node that only accepts connections, `crypto/tls` had 54% of the samples:

| Part | Share of the samples, % | Could it go? |
|---|---|---|
| X25519 | 11.5 | The hybrid with P-256 has faster code. In four noisy rounds, a connection took 0.95 to 1.49 ms instead of 1.05 to 1.64, which does not justify leaving Go's default. |
| ML-KEM | 7.9 | Without it, and with P-256, 0.81 to 1.17 ms. We kept it: the handshake carries the ticket's secret, so all of a client's traffic would lose its protection against a later quantum computer. |
| Parsing and verifying the client's chain | 8.6 | Only with a cache, and only for a fleet that shares a certificate. It would replace the standard library's verification by our own. |
| The two signatures | 8.8 | No |

Together the first three would save about 0.3 ms of the 0.7 that the target needs. The handshake is about 0.8 ms, and we infer that most of the rest is the worker's 15 durable acquisitions and their probes.
A first attempt needs its probe: without a seen version, a delayed copy could apply after its outcome has been dropped.

## Reordered responses

A response that spans packets was dropped unless they arrived in order, and its retry took UDP again. In the simulator with 240 nodes, five of six pages of routes were lost that way, and reads waited for seconds.
The client now keeps fragments until 128 later packets have arrived.

## Memory of queued packets

The first test of it found a leak. Once the request queue was full, each further request waited for a strand to send its rejection, and packets have no backpressure.
A stalled node held 418 MiB after 120 MiB of requests. The event loop now sends those rejections itself.
