# What broke at each size

[docs/scale.md](../docs/scale.md) has the machines and the current figures. No run found a wrong answer. The failures were feedback
loops and stalls that need thousands of clients or nodes. The histories of most trials on 6 to 18 machines, of the first rack run, and of
two later diagnostic runs at full size (a steady one, and the collapse at the connection limit) had only the generator's own checks.

## 6 nodes: the network

At 65,000 ops/s the median was 14 ms, on a network whose idle round trip is 2 ms. A plain echo beside the load took 4.7 ms, and
16 ms at p99. The node used 0.9 cores, and the rest of the machine, mostly the tunnel, 1.6. So the time goes to packet queues.

Each request causes its own messages to the replicas, because at 11,000 requests a second nothing waits long enough to form a
batch. `--link-batch-interval 2ms` cut a storage machine's TCP segments from 75,000 to 65,000 a second at 48 nodes, and left the
median at 26 ms. Read p99 fell from 349 to 110 ms, but the client's first fix below was in the same run. It is off by
default, because on a fast network it only adds delay.

A later comparison on 8 nodes found no gain, so the interval was not made adaptive. With 0, 1 and 3 ms a node received 34,600, 29,000 and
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
of the requests, and a fifth of the operations were relayed, so the client has some traffic left to save.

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

At full load the busiest owner's tunnel thread is nearly saturated, so any added traffic tips a machine over. A rolling restart passed with
48 nodes on 8 machines (longest wait 1.2 s) and failed at full size, where no node reached its connection limit but two slow machines stayed
saturated. Owners are balanced by count, and the controller knows nothing of a machine's speed.

Machines with 8 cores were expected to give headroom, and were worse: with 7 event loops a server used 1.4 cores instead of 0.8, and the
cluster collapsed without a fault. With one loop the same machines carried the load, the busiest tunnel thread at 99%. Probably more loops
form smaller batches and so send more packets; packets were not counted in the collapsed runs. Nothing adapts the loops to this.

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

## Open

- The storm and the rolling restart at full load have not been seen to pass, nor has the p99 target. Both scenarios pass at half
  the clients and load, on 8-core machines with one event loop.
- Loading 20 GB once failed on one generator: a put was refused for 15 s, because a node's disk was behind.
- Servers write their log within a turn, so a blocked standard error would stall them. That was not observed.
