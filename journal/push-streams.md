# Push streams, and history by time

## The problem

Schedulers learn of dead hosts from watches. Seven tests showed a watch that ended, or did not start, on a cluster that served. They had two causes.

- **Events were pulled from a shared history.** A notification carried no event, and a poll was away for a round trip. Other keys' writes
  could displace the event meanwhile. The history had gained a grace period of 250 ms and 8 MiB, a pin of 5 s and 64 MiB, polls that extended the pin, and a
  budget for all pins. Each covered one more case, and none covered a failover, because a replica knew of no watcher.
- **A subscription was routed by one partition**, and its node named those that it lacked. So a watch started at one owner after another: 12 s for 48 owners at a round trip of 250 ms.

[idle-watchers.md](idle-watchers.md) and [watch-fan-out.md](watch-fan-out.md) had both rejected a stream, because it needs a second implementation of paging, flow control and failover.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Keep polls and subscriptions, and only keep the history by time | It ends five of the seven failures. The serial start, the extra round trip and the merging of subscriptions stay. |
| The [proposal](protocol-version-3.md): a queue for each watch, and a node that reads the history at the client's pace | It is that second implementation. A slow watch also holds back the progress of its stream, and a gateway's stream carries thousands of unrelated watches. |
| A stream as one call with many responses | The call ends with its partition, and the retry engine needs special cases for it. It had five. |
| Requests that wait at the node as credits | Each event costs a request again, which took the median fan-out from 15 to 25 ms. |
| A stream is all its watches times all its partitions, and the client filters | A failover would move 170 cursors instead of 170 for each watch. But a watch that resumes from its own cursor would poll every partition. |
| **The stream carries only watches that are up to date, and `WATCH` serves all others** | Chosen. |

## Design

**The node queues nothing.** It copies a matching event when it applies it, and sends it at the end of the iteration. If the window has no room, it sends
the watch's cursor instead, and forgets that pair of watch and partition. The client polls until it has caught up, and adds the pair again. Paging, admission of large
responses and `HISTORY_LOST` thus have one implementation. The same path serves nodes of 0.3.0, and gives each watch of a rejected addition its own error. It takes six lines.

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

`epochkv verify --scenario watched-zone-loss` passes with 600,000 leases and 120,000 renewals a second: both watchers got all 37,900 expiries once.
