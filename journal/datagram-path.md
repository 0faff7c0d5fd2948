# A datagram path for small reads and renewals

## Problem

At 750,000 ops/s of `fleet`, TCP's `sendto` was 43% of the nodes' CPU time and `recvfrom` 10% ([pacing.md](pacing.md)). A worker's renewal can share
no packet, and takes three: request, response and acknowledgement. On virtual machines behind a tunnel, packets are the limit.

## The design

[protocol.md](../docs/internals/protocol.md#datagrams) has the rules. These were the choices; only the chosen sides were built.

| Choice | Alternative | Reason |
|---|---|---|
| Repeat the *packet* on TCP, and filter it with the replay window | A new attempt by the client's core | A request arrives exactly once, so no retry rule changes, and a false timeout costs the state machine nothing. Each packet is repeated at most once, so the retry budget is not involved. |
| The node keeps unacknowledged responses, up to 32 KiB | Evaluate the request again | The next request acknowledges them, at no packet. |
| A fixed window, and TCP for a while after any loss | A window that shrinks | TCP's congestion control then applies. |
| One UDP socket for each client | A connected one for each node | 30,000 connections on one machine exceed its 28,000 ephemeral ports. |
| ESP | DTLS 1.3's records | DTLS also encrypts the sequence number, with a second cipher. |
| AES-GCM also without TLS | A second packet format | It was about 2% of the generator's samples. |

We looked for rules that rely on TCP's order or on a close. The core already allowed for reordered requests, and for ones that arrive after a disconnect.
It ignores a second response to a call. "No request has left" is reported only for a failed dial, which precedes any session.

## What failed

- **A timeout closed the session, and a new one was opened 250 ms later.** That took about nine packets, two of them full. On separate machines at 220,000/s, which
  TCP carried with a p99 of 217 ms, a fixed timeout of 150 ms fired 2,400 to 3,600 times a second on each node, and the run collapsed. Now the session stays.
- **A timeout from the session's own latencies** has few samples, and none while the connection is on TCP. Runs that started at 180,000/s stayed almost wholly on TCP, and collapsed.
  It is now 60% of the core's timeout for that node. We began to stagger the generators in the same step, so we do not know what each change gave.
- **One socket for a node** lost 3,000 to 34,000 packets in each run of 7 s on one machine. With a socket for each event loop, and sessions that outlast a timeout, no run lost any.
- **Without `transport.Pacer`** for packets, p99 at 170,000/s was 221 to 267 ms in one run, against 94 to 104 in two of three runs with it.
- **The first test found the port taken:** test clusters reserved their TCP ports by holding the UDP ports of the same numbers.
- **We blamed the client for a generator lag of seconds on one machine.** TCP had it too.

## Separate machines

Three storage and four generator machines with 4 cores each, behind a user-space tunnel, with route MTUs of 1,500. `fleet` had 10,000 workers, 100 schedulers and 600,000 leases.
The generators started 3 s apart, and 10 s were measured. "TCP" is `--tcp-only`. Each figure is one run's renewal p99 in ms; "failed" means that it had not ended 3.5 s after its load.

| ops/s | TCP | UDP |
|---|---|---|
| 120,000 | 196, 153 | |
| 140,000 | Failed, 182, failed | 93 |
| 170,000 | | 104, 95, 526 |
| 200,000 | | Failed |

That is the highest p99 among the generators. Within 200 ms, UDP carried 1.2 to 1.4 times TCP's rate. At the tunnel's own MTU of 60,000, TCP carried 170,000/s with 166 ms.
The one UDP run there failed, after 6 s without a timeout; we did not find out why.

A second set of machines ran `71139e5`, which also has the pauses and batches of the overload control. One generator was slow. It fell 0.9 to 2.9 s behind its schedule in three of the four
UDP runs, and at most 0.3 s with TCP, so **those runs are not valid, and the client is no cheaper with UDP.** The other three generators had:

| ops/s | TCP | UDP | Packets for each operation at the nodes, TCP; UDP |
|---|---|---|---|
| 120,000 | 55, 71 | | 2.5 |
| 150,000 | 81 | 70, 46 | 2.3; 1.9 |
| 190,000 | 175 | 96, 67 | 2.0; 1.6 |

## One machine

**We have no valid comparison of the highest rate within 10 ms.** These are runs of 5 s with `bench/run`, with and without `--server-flags --tcp-only`.

| Series | Load | TCP | UDP |
|---|---|---|---|
| First version, before shards: server µs/op | 720,000; 850,000 | 12.6; 11.0 | 11.0; 9.7, and one run collapsed |
| With shards; one generator process lagged by seconds: server µs/op | 850,000 | 13.3, 13.2 | 12.0, 12.2 |
| | 720,000 with TLS | 15.8 | 13.8 |
| The same runs: p99 in ms of the last three intervals, after that lag | 850,000 | 17 to 29 | 9 to 11 |
| | 720,000 with TLS | 17 to 43 | 8 to 11 |
| Final version, with about a sixth of the CPU time stolen: thousands answered each second | 850,000 | 550, 387 | 157, 226 |
| | 720,000 with TLS | 540, 542 | 373, 463 |
| | 720,000 | 733 | 554 |

So UDP saves about a tenth of the nodes' CPU time, far less than TCP's share of it. At 200,000/s, `sendmmsg` still took 18% of their time, and receiving 9%.

## Checks

- Every scenario of `verify --scenario all --short` passed, with proxies that lose, duplicate and reorder packets. So did `read-flood`, `cpu-starvation` and `renewal-overload` in
  their short forms, and `owner-kill`, `split-move` and `lost-reply` in their full forms. `node-return` failed, as it did on the commit before.
- 10,000 seeds of `random-datagrams` passed, and so did the short set of every simulator scenario with `-datagrams`. The simulator kills the four `datagram` mutants.

## Costs

- **Clients that start together against nodes without spare CPU time do worse.** In the 1 s capacity trials of `read-flood --short`, three runs found 8,000, 12,000 and 14,700 ops/s, against
  14,700, 18,000 and 14,700 with TCP; `cpu-starvation` found 11,900 against 40,000. Those scenarios derive their load from that figure, so they have become less strict. Opening a session after 32 writes instead of 4
  did not remove the loss. We suspect false timeouts, and that TCP merges a backlog into fewer reads, but measured neither.
  Offered 27,000/s, those nodes answered 9,200 to 14,200 with UDP and 14,500 to 16,900 with TCP. Staying on TCP for 2 s after each `retry_after_ms` (`96a0005`, reverted) gave 8,400 to 12,100.
  The last series on one machine shows the same loss. [datagram-saturation.md](datagram-saturation.md) has the causes and the later fix.
- A congested network moves clients to TCP, which needs more packets. A load that only UDP carries can therefore stay overloaded after a disturbance.
- A lost packet delays its requests by 150 ms, where a busy TCP connection would retransmit within a round trip.

## Independent review

A model that had written none of the code read it, and checked its system calls against the man pages. This was no cryptographic audit.
The review found no way to a wrong answer, a second delivery of a request, or a request without the connection's rights.

It found three holes in the limits, all open only to an authenticated client that ignores the protocol. The reactor handles `DatagramControl`
frames itself, so no limit of the node saw them, and the tests of whole servers used only our own client, which backs off.

| Hole | Before | Fix | Test |
|---|---|---|---|
| Each 8-byte request for a session cost a key derivation in the event loop | 100 offers for one write | One for each read | `TestOneReadOpensAtMostOneDatagramSession` |
| A reported timeout reset the session's limit on requests in flight. TCP's backpressure did not apply to packets. | 65,600 queued requests when the test stopped | First 32,768 for each socket. Since `e6390b9`, the connection's backpressure covers its packets. | `TestQueuedDatagramRequestsAreBoundedAcrossTimeouts` |
| Responses that a timeout moved to the stream did not count as unread | 4 MiB without a rejection, at a threshold of 1 MiB | They count | `TestResponsesRepeatedOnTheStreamCountAsUnread` |

These parts held:

| Part | Reason |
|---|---|
| Nonces | Each session has a fresh seed of 40 bytes, and each direction its own key and salt. A repetition reuses the ciphertext, so no sequence number is sealed twice. |
| Key limits | The client seals at most 2^22 packets with a key, and the node about 2^27, each of at most 1,400 bytes. |
| Exactly once | Packets and their repetitions pass one replay window under one mutex, after authentication. A packet that is discarded for lack of room is not marked. With 32 in flight, none can leave the window of 64. |
| Order and closed connections | A resend that is inferred from a later answer has `is_retry`. Call IDs are never reused, so a second response finds no call. |
| Amplification | An unverified address gets one packet, no larger than its probe. The challenge is sent only to that address. |
| Certificate expiry | The validity check closes the connection, whose removal deletes the session and forbids another. `TestDatagramSessionEndsWithItsCertificate` is new. |
| Shared reads | The outbox raises its batch number before it offers a write to the session, so no read joins a request that is in a packet. |
| Kernel | Sockets of a group are numbered in the order of `bind`. A message has at most 32 of the 64 permitted segments. The size from `UDP_GRO` is an `int`. Message headers hold typed pointers, which keep their buffers alive. |

These remain:

- Renewals in packets have no priority in the socket's buffer, only after it. Anyone who reaches the port can fill that buffer, and so move clients to TCP.
- One tenant can take all sessions of a socket, within its limit on connections. Their 32 KiB of responses do not count toward `--max-buffered-bytes`.
- The window has no slow start: a new session may send 32 packets at once.

## Outcome

[Tickets](tickets.md) replaced these sessions, their repetition on TCP, and their dependence on a connection. Commit `ce73889b` has the code.
