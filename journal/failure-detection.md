# Deciding that an owner has failed

## Problem

A killed owner should be replaced within 50 ms and a paused one within 700 ms. Yet no cut, stall or overload may cause
failovers that do not help, and a new controller leader starts out knowing nothing. A wrong decision is never unsafe,
because the nodes' seal decides what an epoch may serve, but it costs availability: members that have promised a new
epoch no longer follow the old owner.

## Choice: judge links, not nodes

The controller has no notion of a dead node. A link is cut if either end reports so, or if both ends are silent. An owner
is at fault if both its links are cut. An epoch begins only if some member can be predicted, from the reports, to
complete both the seal and the replication. The leader's own timeout (2 s) only retires a report.

A leader that times nodes out itself was rejected without building it. Reports come once a second, so it could not meet
700 ms, it would replace owners that only it cannot reach, and after an election it would have to wait out a timeout.
With links, a new leader acts on the first two reports.

Measured with `epochkv dev` on one 32-core machine that other jobs shared (load average 15 to 45), as the longest
`Put` of clients that wrote in a loop. No request failed.

| Fault | Cluster | Longest wait |
|---|---|---|
| SIGKILL of the owner, 3 runs | 6 nodes | 18 to 22 ms |
| SIGSTOP of the owner, 3 runs | 6 nodes | 530 to 585 ms |
| SIGTERM of the owner, 3 runs | 6 nodes | 13 ms |
| SIGSTOP of 6 nodes and the controller's leader, 1 run, 8,500 requests/s | 48 nodes, 512 partitions | 698 ms |

The last run had 63 failovers, and three copies again after 33 s, of which 30 s is the repair delay.

## The rules beyond that, each removed by itself

The tests in `internal/controller/fsm` run the leader against model nodes. `TestEveryCutConverges` tries all 512 combinations of
the three links between members and of both directions between each member and the controller.

| Rule | Without it |
|---|---|
| Ambiguous evidence must last 200 ms. | When a stall of the whole network ends, the replicas find each other first and depose a healthy owner. |
| That delay is skipped if the replicas themselves miss the owner, and have not just regained another peer. | Every failover takes 200 ms longer, which misses both targets. |
| An owner must confirm that it serves within 2 s of its activation. | An owner that is cut off from the controller between its request and the activation never serves. Its links are fine, so nothing else replaces it. |
| A node whose reports show that it does not receive updates is no candidate. | 4 of the 512 combinations begin epochs without end. |
| Ownership returns to a node after 5 s, doubled with each further failure. | A node that pauses for 3 s in every 10 s causes 300 epochs in 30 pauses, against 15. |

A member that only the controller cannot hear is assumed to be as it last reported, or current if it never did. That
lets its partner take over. The assumption can be wrong, so it is made for three epochs in a row at most.

## A delayed registration

Making `Register` idempotent on its nonce handles duplicates from the live process. It does not handle a delayed message
from an earlier process, which would supersede the live one and make it exit. Remembering old nonces is not enough
either, because that process may have died before its registration committed. Registration is therefore a
compare-and-set: the leader answers with the present incarnation, and the node repeats its request naming it. A dead
process cannot answer. The cost is one round trip per restart.

## Cost

A report marks only its node's partitions for review, and a timeout exists only for a partition that is changing.
`go test ./internal/controller/fsm -run '^$' -bench Scale -benchtime 1x -v` gives the leader's own time, with protobuf
encoding but without Raft or sockets. One run, on the same shared machine:

| Nodes, partitions | Start | Idle, per second | Election | Failover of a rack | Its repair |
|---|---|---|---|---|---|
| 48, 512 (8 racks) | 42 ms, 1.7 MB | 1.5 ms | 1 ms | 9 ms | 0.08 s |
| 1,000, 4,096 (10 racks) | 175 ms, 1.6 MB | 23 ms | 13 ms | 102 ms | 0.42 s |
| 4,000, 16,384 (10 racks) | 849 ms, 6.8 MB | 103 ms | 87 ms | 413 ms | 3.3 s |

The bytes are those sent to nodes. The small cluster sends as many as the middle one because, up to 2,048 partitions,
every node gets the whole map. The longest single `Flush` at full size was 166 ms, for the first placement, and 89 ms
afterwards, against a Raft election timeout of 500 ms. A planning round visits every partition, and is the part to make
incremental if the limits rise.

## Load that looks like a failure

At peak load, 0.3.0 failed over up to 213 healthy owners in one scenario. A peer was unreachable after 500 ms without an echo on its TCP link, and load caused that in two ways.

### Handshakes starve the process

Every accepted connection had a goroutine for its TLS handshake. Go's scheduler has no priorities, so thousands of runnable ones delayed the ticks and the members' loop.
A heartbeat on its own socket would not have helped: the goroutine that answers it waits in the same run queue.

The test was a `dev --tls` cluster, and 9,000 dialers on other cores that repeat a handshake with a timeout of 3 s, for 15 s. Each entry is one run.

| Design | Three nodes on one core: handshakes | Unreachable peers, failovers | A core for each node: handshakes | Timeouts | Unreachable peers |
|---|---|---|---|---|---|
| A pause of up to 25 ms after 64 accepts (0.3.0) | 5,813; 10,050 | 7, 5; 4, 5 | 69,412 to 72,906 | 592 to 3,706 | 1; 2; 4 |
| One handshake at a time for each event loop, newest first | | | 48,160 to 56,459 | About 36,000 | 0; 0; 0 |
| **The same, oldest first until a client has left the queue** | 18,880; 14,461 | 0, 0; 0, 0 | 55,130 | 12,182 | 0 |

Newest first was my first choice, because the oldest client is the next to time out. But where the whole queue fits within the timeout, it starves the old ones for no gain.
A client that has closed its socket is evidence of a timeout, so only that reverses the order. The slot is held only from the ClientHello to the server's answer, so a slow client holds none.

The cost is a fifth fewer handshakes on a core that does nothing else. I did not find out why; the dialers that time out and return are part of it.

### Two lost segments take 600 ms

TCP waits 200 ms for the first retransmission on a quiet link, and 400 ms for the second. A flood of reads at a packet limit causes such losses.

| Option | Verdict |
|---|---|
| A timeout of 3 s | Every real failover takes 3 s, which is a renewal's whole limit in a zone's loss. |
| 3 s only if the observer's links have stalled lately | Not built. Real failures at peak load would take 3 s, and the first seconds of a flood would still change owners. |
| All heartbeats as datagrams | Not built. It adds 20 packets a second for each pair, where today they ride on other messages, and it needs UDP. |
| **Datagrams only while a link has stalled** | A calm cluster sends none. A dead or paused peer answers none, so its failover takes 500 ms at any load. Where UDP is blocked, nothing changes. |

Both ends notice a stall, so neither answers a packet directly, and nothing can be amplified. A link that TCP aborts is no failure while the peer answers datagrams.

| Loss each way between all nodes | 5% | 10% | 20% | 30% | 40% |
|---|---|---|---|---|---|
| Simulator, epochs in 10 runs of 20 s: before | 2 | 27 | 335 | | 128 |
| After | 0 | 0 | 7 | | 139 |
| Real processes with TLS and nftables, failovers in 30 s, two runs: before | | 0; 0 | 19; 40 | 59; 67 | |
| After | | 0; 0 | 0; 0 | 0; 5 | |

At 40%, TCP itself stalls for over 3 s, and the link is of no use.
