# What broke at each size

[docs/scale.md](../docs/scale.md) has the machines and the final figures. No run found a wrong answer. But the four that
collapsed have no complete final read, and the histories of the first rack run and of two trials on 6 nodes were not checked.
The failures were feedback loops and stalls that need thousands of clients or nodes, which the simulator does not have.

## 6 nodes: the network

At 65,000 ops/s the median was 14 ms, on a network whose idle round trip is 2 ms. A plain echo beside the load took 4.7 ms, and
16 ms at p99. The node used 0.9 cores, and the rest of the machine, mostly the tunnel, 1.6. So the time goes to packet queues.

Each request causes its own messages to the replicas, because at 11,000 requests a second nothing waits long enough to form a
batch. `--link-batch-interval 2ms` cut a storage machine's TCP segments from 75,000 to 65,000 a second at 48 nodes, and left the
median at 26 ms. Read p99 fell from 349 to 110 ms, but the client's first fix below was in the same run. It is off by
default, because on a fast network it only adds delay.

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

## Open

- **Reconnect storm.** After a 5 s cut, 40,000 clients need about 500,000 new connections while 2.6 million operations are overdue.
  The generators saturated, and dials timed out. Clients on their own machines might recover, but that is a guess. Nothing limits a
  client's concurrent dials.
- **The 9 s wait** in the rack run is unexplained. The controller's log shows all failovers done within 2 s of the cut.
- **Connections that have not sent their Hello** count toward no limit, so a storm can still take a node's last descriptors.
- **The leader is near one core at 4,000 nodes**, where the model predicted 0.14. It was not profiled. Reports, the status poll and
  the tunnel's system calls are the candidates.
- **1,000 machines** were not run.
