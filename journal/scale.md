# What broke at each size

[docs/reference/scale.md](../docs/reference/scale.md) has the machines and the current figures. No run found a wrong answer. The failures were feedback
loops and stalls that need thousands of clients or nodes. The histories of most trials on 6 to 18 machines, of the first rack run, and of
two later diagnostic runs at full size (a steady one, and the collapse at the connection limit) had only the generator's own checks.

## 6 nodes: the network

At 65,000 ops/s the median was 14 ms, on a network whose idle round trip is 2 ms. A plain echo beside the load took 4.7 ms, and
16 ms at p99. The node used 0.9 cores, and the rest of the machine, mostly the tunnel, 1.6. So the time goes to packet queues.

Each request causes its own messages to the replicas, because at 11,000 requests a second nothing waits long enough to form a
batch. `--link-batch-interval 2ms` cut a storage machine's TCP segments from 75,000 to 65,000 a second at 48 nodes, and left the
median at 26 ms. Read p99 fell from 349 to 110 ms, but the client's first fix below was in the same run. It is off by
default, because on a fast network it only adds delay.

A later comparison on 8 nodes found no gain in latency. With 0, 1 and 3 ms a node received 34,600, 29,000 and
23,700 packets a second, and read p99 was 30, 32 and 31 ms. Reno in place of BBR changed nothing either (32 against 33 ms).
The guests showed 65% CPU, but their host counted 95%.

## 48 nodes

**Loading timed out.** 120 generator processes kept 1,024 puts each in progress. Closed loops collect at the slowest node, which
refused the excess, and some puts lost that race for 15 s. The windows now add up to 8,192, and the load ran at 245,000 requests a second.

**A rolling restart collapsed, through connections.** A client whose owner was silent for 150 ms dialed the replicas to ask for
the route. On this network that is an ordinary tail. No client ever closed a connection, so nodes went from about 12,000 to
their limit of 19,488, and then had no descriptor to dial a peer. The script also let two racks overlap, which set it off.

1. Clients now ask a node to which they are already connected. The next restart had one unknown outcome in 57 million
   operations, but handovers still took the nodes to their limit, and waits to 15 s.
2. A client that dials now closes its connections to former owners. An idle timeout was rejected: a client that uses each of many
   owners once a minute would redial for every request.

With both, a restart of all eight racks in 49 s brought none of the 42 nodes whose logs were read to its limit. It still failed:
four generators fell 3 to 29 s behind, and 43,764 leases were lost. That run's p99 was already 0.6 s before any fault, against
0.1 s in earlier runs. Whether the machines or a later commit caused that is not known.

**A rack's loss collapsed, through the controller.** The first fix made this one worse. A node without a copy passed each suspicion
on to the controller, as a query for 64 routes, although it was being sent the whole map. Each controller member sent 80 to
165 MB/s, the leader lost its quorum 5 s after its election, and the failover never finished. All leases were lost. A node that is
sent the whole map now does not ask. Any other asks for one route, and at most 160 times a second. In the same test the
busiest surviving member then averaged 0.6 MB/s, and no operation failed.

## 4,050 nodes

The cluster started at once, but no client could: three runs ended with "the route is not known yet" after 15 s. Above 2,048
partitions a node fetches routes on demand. It refused the lookup meanwhile, and the client moved on to a node that lacked the
route too. With four nodes that ends at once; with 4,050 it does not.

| Change | Result |
|---|---|
| The node holds the lookup for 100 ms while it asks | Failed |
| Pages of 1,024 routes, and three tries at each node | Failed: the leader used 1.3 cores, and answered too late |
| Queries go to all controller members in turn | All routes, connections and leases in 8.8 s |

## The reconnect storm

It reproduced with 48 nodes on 8 machines, 6,000 workers and 50,000 ops/s. A generator that needed 14,000 connections made 130,000 dials,
and the network stayed full of route queries for good. The generators' saturation was the client's fault, not the test's.

| Change, each on top of the last | Leases lost of 90,000 | Longest wait |
|---|---|---|
| None | 73,916 | 33 s |
| One dial a second for queries; queries to a silent node back off; no repetition until a later request is answered | 19,312 | 27 s |
| Timeouts for silence and polls are at least three times the mean latency | 0 | 12 s |

The second step still left more than one query for each operation, because a delay of 1 s made every owner look silent. In a unit test with
that delay, 90 calls caused 620 queries before the third step and 14 after it.

At full size the storm then lost 219,714 leases, in a run whose rolling restart began before it had recovered. The clients' resets had been
lost in the outage, so each node kept 11,400 dead connections until TCP's keepalive after 15 s, and refused their replacements at its
limit of 19,488. With a keepalive after 6 s, and 10 s for a dial that follows a timeout (not measured apart), no node that was sampled passed
15,800, and 23,025 leases were lost. The tunnel dropped packets, and SYNs were retransmitted for 15 s. Queries were still about a third
of the requests, and a fifth of the operations were relayed; [the tunnel's limit](#the-tunnels-limit) has what removed them.

## The rack's loss

An earlier run had an unexplained wait of 9 s. A repetition with a breakdown by partition and generator collapsed instead, losing 30,278
leases: all 42 survivors reached their connection limit, within 17 s of the cut. Clients closed a connection only after a dial, and never to
a node on which they had once used a partition. A quarter of the workers had loaded records, and so by calculation held 48 connections instead of 13. A refused
client redialed after 10 ms.

The earlier run's logs are gone, so that it had the same cause is an inference. Its code on 8 machines waited only 2.8 s, but held 2,338
connections for each node where 1,699 are needed, which at full size is close to the limit.

Clients now close an idle owner's connection after 10 s, and double that time whenever they do, which answers the objection to idle
timeouts above. An owner at its limit is reached through any connected node: with 12 of 48 nodes limited to 70% of their need, nothing failed.
With all 48 limited, late clients found no node at all. The rack's loss then took 1.3 s on 8 machines, and 1.9 s at full size.

## The tunnel's limit

At full load the busiest owner's tunnel thread was nearly saturated, so any added traffic overloaded a machine, and the overload sustained itself.
A rolling restart failed 160,000 operations and lost 10,230 leases. Machines with 8 cores were worse: with their default of 7 event loops the
cluster collapsed without a fault, in three runs of three, and with one loop it did not.

The trials below used 6 storage machines with 8 cores, and 7 or 8 generators with 4. Their histories had only the generator's own checks.
The hosts took up to 3 cores from a guest, and in the runs marked \* one generator lagged by 1 to 2 s, so the table gives the other generators' p99.

### Seven loops: wake-ups, not packets

We had guessed that more loops form smaller batches and send more packets. Counts for each node and second, with 12,000 workers,
400 schedulers and `--skew 0`, in runs of 8 s:

| Loops | Offered | Answered | Write p99 | Data packets to peers | Wake-ups | Server cores |
|---|---|---|---|---|---|---|
| 1 | 200,000 | All | 138, 379, 321 ms | 6,900 to 9,100 | 8,300 to 10,700 | 1.2 |
| 3 | 200,000 | All | 323 ms | 9,600 | 15,000 | 1.4 |
| 7 | 200,000 | 191,000, 106,000, 128,000 | 1.5, 5.6, 6.0 s | 3,400 to 6,300 | 24,000 to 32,000 | 1.6 |
| 7 on shared threads | 200,000 | All | 672, 272\* ms | 8,500 to 8,800 | 9,100 to 9,400 | 1.2 |
| The same | 260,000 | All | 687 ms | 7,200 | 9,800 | 1.4 |
| And paced writes | 200,000 | All | 135, 116\* ms | 2,300 to 2,400 | 9,700 to 10,600 | 1.2 to 1.3 |
| The same | 300,000 | 297,000; p50 349 ms | 4.5\* s | 1,200 | 12,400 | 1.7 |
| And the client's changes | 300,000 | All but 145; p50 49 ms | 1.5 s, falling to 0.2 s | 1,400 | 10,600 | 1.6 |

Seven loops sent fewer data packets than one, but made three times the wake-ups, and 28,000 to 32,000 interrupts between cores against 16,000 to 18,000.
Each had too little input to poll. That the tunnel thread pays for these, because it delivers the packets, is an inference.
A smaller default would cost a busy node its throughput, and moving connections between loops would change their IDs. So the loops remain, and share
threads, whose number follows the load (`transport/scaler.go`).

With one loop a node exchanged 64,000 data packets and 24,000 pure acknowledgements a second with clients, and 14,000 and 4,000 with peers.

### Pacing

A saturated tunnel queued packets for up to 1.1 s. TCP limits bytes, so it was sent as many packets as before. Links and clients
now space their writes by a third of the queue delay that `TCP_INFO` shows (`transport/pacer.go`). They subtract the shortest round trip, so that distance
does not count, and need two unacknowledged packets, so that a delayed acknowledgement does not. Responses are not paced, because clients delay most
acknowledgements. The divisor and the limit of 100 ms were not tuned. At full size the busiest machine now receives 30,000 packets a second, against 50,000.

### The client's amplification

| Case | Change | Unit test |
|---|---|---|
| After an outage every owner had been suspected for seconds, so the first replica to answer got their requests | The session recognizes its own outage, limits queries and dials, and then waits for its owners | 140 to 82 queries, 8 to 4 further nodes, 2 to 0 forwarded requests |
| A restart closed an idle connection, and seconds later the owner counted as long unreachable | One query to a connected node comes before the redial | The former owner is not dialed |
| One slow owner among 13 hardly changed a worker's mean latency | Its timeout follows its own last two latencies | 61 to 0 queries |

The first has a cost: an owner that fails over just after the client's outage is left after 2.1 s instead of 0.1 s.

With 24 nodes on the 6 machines, one loop each, 6,000 workers and 110,000 ops/s (single runs; the three client changes were not measured apart):

| Run | Failed; leases lost | Longest wait | Connections accepted | Retransmissions by nodes | Relayed |
|---|---|---|---|---|---|
| Storm, before | 38,155; 38 | 15.3 s | 110,000 | 245,000 | 451,000 |
| With pacing | 346; 0 | 12.1 s | 98,000 | 133,000 | 313,000 |
| And the client's changes | 0; 0 | 9.0 s | 77,000 | 54,000 | 527 |
| Rolling restart, before | 65,996; 0 | 15.0 s | 186,000 | 324,000 | |
| With both | 0; 0 | 1.5 s | 121,000 | 114,000 | |

At full size the storm then lost no lease, with 0.08% of the operations relayed, and the restart failed nothing. Ownership was left alone: a node owned
at most 16 partitions during the restart, against 11. So was the confirmation of reads by both replicas, since pacing merges those messages.

## The control plane

| Problem | Change | Before | After |
|---|---|---|---|
| Up to 2,048 partitions, every node got the whole map: 36 MB at the start of 250 simulated nodes, against 6 MB for 1,000 | Only while nodes times partitions is at most 131,072 | | Not measured again |
| An idle node with 8,192 copies visited all of them every 10 ms | It skips up to four ticks in five | 0.33 cores | 0.13 |
| Each change sent a report of all copies, up to 1,000 a second, and a slow leader got more | The gap grows with the copies, and while no answer comes | | Unit test only |
| `status` made about 20 map lookups for each of 16,384 partitions | One pass | 59 ms | 14 ms |
| Reports were copied | The leader keeps them | 125 ms for each idle second | 102 ms |
| Planning visits every partition | Its interval grows with their number | 6.3 s of the leader's time in a repair of 8.5 s | 5.6 s in 12.1 s |

`dev --nodes 48 --partitions 16384` became healthy in 9 s at a load average of about 38 before these changes, and in 48 s at 148 after them,
so those runs do not compare. Nothing broke on 100 or on 1,000 machines. Single waits of 1 to 2 s went on for half a minute after each loss, probably
while clients came upon outdated routes, and the repair of 5,228 copies in 18 s raised p99 to 0.8 s.

Half of an idle node's CPU time is the Go runtime's monitor thread, which polls while an event loop blocks in a system call:
0.073 cores with one loop, and 0.029 with `--event-loops 0`.

## The commits behind the published figures

| Figures of 0.1.0 in [docs/reference/scale.md](../docs/reference/scale.md) and [full-size.md](full-size.md) | Commit |
|---|---|
| 48 nodes: steady load, reconnect storm, rolling restart, rack loss | `d03d6c3` |
| 48 nodes: paused owner, split and move | `cec3993` |
| Scaling from 6 to 48 nodes, before pacing | `f7c76d8` |
| 1,000 machines | `119d686` |
| The simulator at those sizes | `51b30cf` |

## Open

- The p99 target is missed: 98 to 111 ms. A request takes two round trips, an echo beside the load has a p99 of 32 to 35 ms for one, and a server
  uses 0.7 cores. How the remainder divides between pacing, the busiest machines' tunnels and waits for a core was not measured.
- Repair after the rack's loss took 114 s, the last 18 without load; an earlier run had taken at most 85 s, on other machines. Only owners send copies,
  two at a time, and four had 11 to 14 to send against a median of 5. They finished one every 7 to 10 s under load, and one every 1 to 3 s after it. A transfer has one
  chunk of 128 KiB in flight, so a copy of 41 MB needs 320 round trips. Several chunks in flight [did help](repair-time.md). Whether pacing slowed the replies is not known.
- The scaling curve was not measured again with pacing, nor full size on 8-core machines with shared threads.
- Loading 20 GB once failed on one generator: a put was refused for 15 s, because a node's disk was behind.
- Servers wrote their log within a turn, so a blocked standard error would have stalled them. That was not observed, and the log is now queued.

## The published figures of 0.1.0

The manual had these two sections until 0.4.0, which did not repeat them. Each figure is from one run, and no checked history had a violation.

### Scaling

Each pair of 8-core machines ran one node with `--event-loops 1` and one generator. For each node there were 12,500 leases
and 833 workers, with `--skew 0`, for 6 s. The table has the answered ops/s and the write p99.
Each history was checked, with about 5% linearized, and more where calls timed out. The history of the last cell lacks 65% of its final read.

![Throughput against nodes](scale/scaling.svg)

| Offered for each node | 6 nodes | 12 | 24 | 48 |
|---|---|---|---|---|
| 15,000 | 90,000; 32 ms | 180,000; 64 ms | 361,000; 60 ms | 721,000; 111 ms |
| 22,000 | 132,000; 30 ms | 264,000; 85 ms | 528,000; 183 ms | 1,048,000; 1.0 s |
| 30,000 | 180,000; 39 ms | 361,000; 162 ms | 688,000; 3.7 s | 1,042,000; timeouts |
| 40,000 | 240,000; 66 ms | 479,000; 606 ms | 802,000; timeouts | 833,000; timeouts |

Six nodes were not saturated. A server used 0.9 to 1.3 of its 8 cores on average, and as much at 48 nodes as at 6 for the same rate.

### 1,000 machines

4,000 nodes with `--event-loops 0` on 970 machines with one core, in 20 racks; 16,384 partitions; 5 controllers with 4 cores; 24 generators
and one machine that collects. 4,000 workers and 24 schedulers offered 24,000 ops/s on 60,000 leases for 185 s, half of them reads, with
`--skew 0`. Machines were lost by SIGSTOP, all at the same instant.

![Latency on 1,000 machines](scale/thousand-machines.svg)

| Measure | 1,000 machines | 100 machines, 400 nodes, a tenth of the load |
|---|---|---|
| From `bootstrap` to healthy | 5.9 s | 1.4 s |
| New clients find their routes and acquire their leases | 7.2 s | 3.6 s |
| Write p50, p99 over the whole run | 6, 33 ms | 7, 56 ms |
| A rack lost (5% of the machines): longest wait; three copies after | 1.9 s; 43 s | 0.9 s; 39 s |
| Then 10% of the machines: longest wait | 2.1 s (100 machines in 19 racks) | 1.4 s (one rack) |
| 15 s later the leader: a new one; three copies, counted from the 10% | Within 1.7 s; 64 s | Within 1 s; 54 s |
| Failed operations, lost leases | 0, 0 | 0, 0 |
| Linearized | 100% of 5.2 million | 100% of 491,000 |
| The leader before any fault, a status poll included | 0.65 cores, 204 MiB, 5.5 MB/s each way | 0.09 cores |
| A node | 0.05 cores, 33 MiB | 0.06 cores with one event loop |

The simulator runs the same sizes with all its checks, and loses a tenth of the nodes together with the leader
(`go test ./internal/testing/sim -run '^$' -bench Scale -benchtime 1x -timeout 1h`; 10 minutes for the largest on a busy machine).
The traffic from the controller grows with nodes plus partitions, and not with their product:

| Nodes, partitions | Sent at start | Idle, each second | Failover |
|---|---|---|---|
| 1,000, 4,096 | 6.1 MB | 980 reports, 350 KB | 0.54 s, 0.8 MB |
| 4,000, 16,384 | 23.6 MB | 4,000 reports, 1.5 MB | 0.54 s, 2.3 MB |
