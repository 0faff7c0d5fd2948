# Push streams, and history by time

## The problem

Schedulers learn of dead hosts from watches. Seven tests showed a watch that ended, or did not start, on a cluster that served. They had two causes.

- **Events were pulled from a shared history.** A notification carried no event, and a poll was away for a round trip. Other keys' writes
  could displace the event meanwhile. The history had gained a grace period of 250 ms and 8 MiB, a pin of 5 s and 64 MiB, polls that extended the pin, and a
  budget for all pins. Each covered one more case, and none covered a failover, because a replica knew of no watcher.
- **A subscription was routed by one partition**, and its node named those that it lacked. So a watch started at one owner after another, and timed out on 48 owners at a round trip of 250 ms.

[idle-watchers.md](idle-watchers.md) and [watch-fan-out.md](watch-fan-out.md) had both rejected a stream, because it needs a second implementation of paging, flow control and failover.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Keep polls and subscriptions, and only keep the history by time | It addresses only the first cause. The serial start, the extra round trip and the merging of subscriptions stay. |
| The [proposal](protocol-version-3.md): a queue for each watch, and a node that reads the history at the client's pace | It is that second implementation. A slow watch also holds back the progress of its stream, and a gateway's stream carries thousands of unrelated watches. |
| A stream as one call with many responses | The call ends with its partition, and the retry engine needs special cases for it. |
| Requests that wait at the node as credits | Each event costs a request again, which took the median fan-out from 15 to 25 ms. |
| A stream is all its watches times all its partitions, and the client filters | A failover would move 170 cursors instead of 170 for each watch. But a watch that resumes from its own cursor would poll every partition. |
| **The stream carries only watches that are up to date, and `WATCH` serves all others** | Chosen. |

## Design

**The node queues nothing.** It copies a matching event when it applies it, and sends it at the end of the iteration. If the window has no room, it sends
the watch's cursor instead, and forgets that pair of watch and partition. The client polls until it has caught up, and adds the pair again. Paging, admission of large
responses and `HISTORY_LOST` thus have one implementation. The same path serves nodes of 0.3.0, and gives each watch of a rejected addition its own error.

**All watches of a stream have the same cursor in a partition.** That is the progress rule: a version is sent only after all events up to it, and a watch that is behind
is not in the stream. A client therefore keeps one vector for each stream, and an idle watch needs none. Three mutants break the rule: at the node, across a lost update, and across unread events.

**Events need no confirmation.** An applied entry is committed. What needs one is the start, because a replaced owner would start a watch in the past, and liveness,
because it would send progress for ever. So a partition is confirmed once a second, whatever the number of streams. A poll's response had waited for a round trip to a replica.

**Changes are ordinary calls, and updates bypass the retry engine.** Routing, relays, `SingleConnection` and retries then apply unchanged, and the engine lost its repeated responses.
The stream's ID is the call ID of the attempt that opened it, so two attempts cannot feed one sequence. The node needs no notice of a connection's end, which a relay could not give: a stream without acknowledgments expires.

**After a failure each partition has one probe**, which all watches share. Sending the addition by any one partition would let an unavailable partition block the others.

**The history is kept for 30 s of serving time**, so an outage uses none of it. A node-wide limit applies at each tick, as one size that no log may exceed. Dropping the oldest block of all
logs, as the pins' budget did, would search 512 logs 11,000 times a second at the main job's rate, and let one busy partition shorten all histories. Renewals have 12 MiB, about what their grace period held.
Older events are not read from the write-ahead log: it holds effects, in which a renewal omits its value.

## Measurements

All are from 13 cores of a 32-core guest whose load average was 40 to 140 from other work, so only large differences mean anything.
"Before" is the parent of the commit that added streams. The two alternated, and every completed run is listed.

| `bench/features`, 20 changes, ms | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| One watcher of a prefix | 1.6, 2.2, 3.6 | 1.3, 1.4, 1.2 | 2.0, 4.9, 6.2 | 1.7, 1.9, 2.0 |
| 2,000 watchers of a prefix | 7.8, 7.9, 6.9 | 21.7, 7.2, 7.4 | 25, 21, 23 | 75, 12, 14 |
| 2,000 watchers, each of its own key | 11.9, 11.6, 10.7 | 16.7, 11.1, 11.7 | 38, 23, 20 | 97, 18, 23 |
| 2,000 gRPC watchers of one key | 10.9, 13.6, 10.5 | 16.4, 13.7 | 25, 42, 25 | 46, 31 |
| 10,000 watchers of one key, in 2,500 clients | 14.5, 18.6 | 14.2, 16.0, 17.6 | 22, 32 | 22, 26, 32 |
| The same in 5,000 clients | 31.2 | 23.4 | 71 | 36 |

A single event is faster, because it needs no fetch and no confirmation. The fan-out is unchanged: the sends bound it, and a repeated poll had only those too.
The first run with streams was slow in all three of its parts, and reached its time limit in the gRPC one. We did not find out why. gRPC may be 3 ms slower, and was not profiled.
One run of the old code with 10,000 watchers reached its time limit too.

| Scenario | Result |
|---|---|
| `watched-zone-loss`: 600,000 leases, 120,000 renewals a second, a zone silent for 20 s | In two runs, both watchers got every acquisition, and all 37,900 and 47,350 expiries once. The latest came 2.9 and 3.1 s after its TTL, and through a relay 4.0 and 2.7 s. |
| `idle-watchers`: 40,000 watches, one run | 2.24 cores with and without them, 3,312 added responses a second (1,500 before), and a peak of 276 MB. The longest wait in the failover was 0.3 s, against 3.4 to 5.8 s in [the earlier entry](idle-watchers.md). |

| Cost for the main job | Before | After |
|---|---|---|
| `BenchmarkIterations`: an owner's and a replica's apply, ns | 931 and 1,284; 788 and 1,095; 905 and 1,313 | 934 and 1,306; 934 and 1,369; 944 and 1,330 |
| The same: a read, which touches no history, ns | 572, 507, 610 | 609, 645, 621 |
| `bench/run` at 300,000 operations a second on 3 x 2 cores: CPU time for each, µs | 13.7, 13.3, 14.7 | 14.6, 13.6, 15.2 |
| The same: a node's peak memory, MiB | 506, 506, 475 | 531, 598, 624 |
| At 150,000 a second: CPU time, µs | 27.0, 26.2, 26.5 | 25.3, 25.6, 27.8 |
| At 150,000 a second: peak memory, MiB | 454, 453, 458 | 487, 491, 491 |
| At 150,000 a second: whether the run was valid | yes, no, no | no, yes, no |

None of the six runs at 300,000 was valid, because the generator fell behind, and three had failed calls. All runs lie within 30 s of the 600,000 acquisitions, whose events then fill
the 52 MiB for changes. In a steady state, renewals take 12 MiB instead of 8.

## What it costs

- An idle stream has an update every 2 s, where a subscription had one every 4 s. The watch of a key must notice a silent owner as soon as its poll did.
- Between releases, a prefix watch polls every partition, as in 0.1.0. Keeping `SUBSCRIBE` on both sides for the upgrade would have kept all the code that this change deletes.
- A split copies the history with the node suspended: 45 to 75 ms if one partition holds all 52 MiB.
- A snapshot still has only a copy's share of 32 MiB. So a watch that is far behind can lose its history in a move, or when the owner has just restarted.

## What failed

- **96 MiB of recent events.** An existing test bounds an idle node's history at 68 MiB. We kept that bound, and chose 64.
- **The first poll over a full history sorted all its segments**, and held its shard for 276 ms with small events. In an addition it would have held every shard. A search now sorts 64 segments and
  scans the rest, which takes 48 ms, and an addition reads events only from the last 256 KiB.
- **Sending an idle gateway watch's cursor every 5 s** brought back [a change that had been undone](bugs/gateway-stop-ends-idle-watches.md): in a network cut, TCP backs off for the lost cursor, and a later renewal's
  response waits behind it. Only that entry showed it; no test did. A connection that carries leases keeps the 30 s.
- **A tiny recent history in every simulated scenario.** It makes the random runs lose history, as they should. But `watch-beside-outage` requires that its watch goes on, and failed 42 of 450 new seeds. It has the product's size now, and passes 300.
