# Asking once for each session

In [the first design](sessions.md), each attached record asked about its session, and its deadline was the time of its next question.
The work grew with the records, and all were due at a new owner. That [stalled owners](bugs/attached-keys-stall-each-owner.md) and [delayed other sessions](bugs/attached-keys-delay-other-sessions.md).
The safety rule is unchanged: a record is removed only after the session's owner has answered, from committed state, that its token has ended.

## Finding a session's records

One question for each session needs a way from the answer to the records. Only the last option was built.

| Option | Verdict |
|---|---|
| Keep the questions for each record, and resume the scan when the queue has room | At 2,048 questions a tick, three million take 15 s, and ordinary expiries wait behind them. |
| Cache the answer, and keep the deadlines as timers | The notice of an end finds no record. While the session's partition is unavailable, all records are scanned every 750 ms. |
| An exact set of slots for each session | Every write and renumbering must update it, also on the hot paths. |
| A list of slots that is rebuilt periodically | The periodic scan remains, and the next owner on the same store inherits late deadlines without the list. |
| **The deadline names the session's set, and the set lists groups of 128 slots** | A write overwrites the deadline, and so leaves the set at no cost. A stale group is harmless, and is pruned when the list doubles. |

A suspended record is examined once for each attachment and owner ([not for each write](bugs/busy-attached-lease-outlives-session.md)). `ResetDue` and renumbering make it due again, because no set covers it then.
Resuming a record can only cause another look at its session, so a stale or colliding set cannot end a lease.

## A new owner of the session

It does not know who has asked, so [a close reached nobody](bugs/new-owner-tells-no-asker.md).

| Option | Verdict |
|---|---|
| The asker watches the epoch in its map | Built first. Above 2,048 partitions, its map does not change. |
| The new owner tells all nodes | In such a cluster it does not know their addresses. |
| The asker probes each partition | A steady load of nodes times partitions, and still a second late. |
| The previous owner tells its askers | Not after a crash. |
| **Every node that has sent or seen a question watches the epoch, and tells the askers** | Members always learn of the epoch. An asker that is no member sends a question through a replica every 10 s at most, so that two members know it. |

The first draft queried the route at every repeated question. One unavailable partition could then take a large part of the node's allowance of route queries, so it is limited to two a second.

## Costs

- An owner keeps about 170 bytes, by the structures' sizes, for each session with a key in the partition. The quota does not count them.
- A new owner examines 16,384 records in each iteration, and at least each tick. An expiry can wait for that scan, by calculation up to 0.6 s for each million attached keys.
- An epoch change costs each asking node one pass over its sessions, and one question about each affected session.
- A node of release 0.4.0 still asks for each record, and is answered. It neither relays nor announces, so a mixed cluster keeps the earlier delays.
