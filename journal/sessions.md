# Sessions

## The problem

A host with 15 leases sends 15 renewals in each period, to about 13 nodes. A session replaces them by one. Its leases are in other partitions than it is,
there is no commit across partitions, and no clock may decide who holds a key.

## The rule

An attached record has no TTL. Its owner removes it only after the session's partition has *committed* a state in which the session's token has ended, and no reservation has it.
That fact never reverses. So the answer needs no read confirmation, and even a replaced owner may give it, provided that its version has reached the token.
A partition in a lease delay answers that every session lives, because it may have lost one whose holder does not know.

## How the owner finds out

The figures are estimates for 600,000 leases of 40,000 sessions, whose separate renewals take at least 2.6 cores. Only the last design was built.

| Option | Verdict |
|---|---|
| The session lists its keys, and pushes its end | An attachment needs two writes, and one that arrives after the end must still ask. |
| Each node subscribes to each session, with acknowledgements and a new check after each epoch change | It needs an index from sessions to records that survives splits and snapshots, and a reliable channel. |
| Each record asks once a second | No state, but about 0.4 cores, which is most of the target of a fifth. |
| **A record's deadline is the time of its next question** | The answer says how long the session lasts at least, so a record asks once in 11 to 15 s. |

The deadlines already follow a record through splits, snapshots and failovers, and the expiry scan already finds the due ones. So there is no index. A question names the record's slot,
and the asker checks that the record there still has that session. A new owner finds every attached record due, which is the check after an epoch change. A lost message is asked again after 750 ms.

A session can also end early. Its owner remembers who has asked in the last 20 to 40 s, and tells them. If that is lost, the keys are free after at most 15 s.

The owner has since got an index, and [asks once for each session](asking-once-for-each-session.md).

## Two cases that the rule does not cover

**Revoking an attached lease.** A reservation lasts until the holder's deadline, which here never comes, and the holder sends nothing by which it could learn of the revocation.
A slow check of each lease by its holder would double the cost of sessions. So only an immediate revocation is accepted, and the error names the session.

**An accepted loss.** The partition can lose an attached lease whose session lives on, and no lease delay is long enough for that. Telling each holder to check again needs a write to every partition
and a rule in every client. `accept-loss` revokes all sessions instead, [before its lease delay starts](sessions-and-accepted-loss.md). That is coarse, but the command is for disasters. It is why a session has a mark: the command must find them.

## What I had wrong

I first wanted the client to find and release any lease of its session that it had no handle for, after an unknown acquisition. But a token can be in use without a handle: after `Detach`, or from a transaction.
Releasing that would make two holders. The client now resolves only its own write, and releases only that token.

The simulator found the other mistake, in one of its first 300 seeds. A put of a host's earlier session was still being retried, and replaced the record that its next session had written.
That is linearizable, but the record then vanished while the host was alive. A put now fails if the record has a later token of the same session key.

## What sessions save

`bench/features sessions` holds 600,000 leases of 40,000 hosts on three nodes, first with separate renewals and then with sessions. The target is a fifth of the CPU time. It is missed.

| Run, each once, on 13 cores shared with the clients | Separate renewals | Sessions | Ratio |
|---|---|---|---|
| 40,000 hosts, 13 threads a node | 5.13 cores | 5.69 | 1.11 |
| 40,000 hosts, 3 threads a node | 3.27 | 3.12 | 0.96 |
| 3,000 hosts, on 3 cores | 1.12 | 0.55 | 0.49 |

The leases of dead hosts are free in time: p50 189 ms and p99 363 ms after their TTL.

I had assumed that CPU time follows the number of renewals, which falls to a fifteenth. It does not at these rates. In a profile of the second run, a node handled 3,150 renewals and 10,800 questions a second
on 1.3 cores. Context switches took 28% of that, most of them from the event loop's paced sleeps, and log writes 15%. Each renewal arrives alone, and so pays for its own wake-ups, its own sync on three disks and its own messages.
With fifteen times as many, they share those. The questions, which I had feared, are not among the first 90 entries of the profile.
So the cost is the node's at any low rate, and the remedy belongs in the event loop and the log: a renewal that is not urgent could wait some milliseconds for others.

### On a quiet machine

One later run had 0.5% steal time: **2.44 cores with separate renewals, and 1.90 with sessions, a ratio of 0.78.** The 199,950 leases of the dead hosts were all free 0.41 s after the TTL, and no other was lost.

| Suspect | Finding |
|---|---|
| The two sides differ in TTL or period | No. Both have the defaults, and so about 120,000 and 8,000 renewals a second. |
| The idle cost of the nodes | Little. The three took 0.11 and 0.13 cores, in two runs on a busy machine. The target is 0.49. |
| Ten hosts share a client | It favors the separate renewals, which then share packets. Not measured. |
| Wake-ups | By the profile above, yes. A session's renewal costs about 220 µs with its questions, and a separate one 19. |

The pace makes batches only of what arrives within 500 µs, which is one or two renewals for each node. So the remedy must make renewals arrive together, or hold them.
[A prototype](sessions/renewal-grid.patch) rounds the renewal times of all sessions down to a grid of 20 or 100 ms on the wall clock. It adds no latency, but needs synchronized clocks to gain anything, and makes bursts.
**It is unmeasured:** both attempts, with 40,000 and 10,000 hosts, timed out while opening their sessions, on four cores that another load had saturated.
