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

## Two cases that the rule does not cover

**Revoking an attached lease.** A reservation lasts until the holder's deadline, which here never comes, and the holder sends nothing by which it could learn of the revocation.
A slow check of each lease by its holder would double the cost of sessions. So only an immediate revocation is accepted, and the error names the session.

**An accepted loss.** The partition can lose an attached lease whose session lives on, and no lease delay is long enough for that. Telling each holder to check again needs a write to every partition
and a rule in every client. `accept-loss` revokes all sessions instead, and then restarts the delay. That is coarse, but the command is for disasters. It is why a session has a mark: the command must find them.

## What I had wrong

I first wanted the client to find and release any lease of its session that it had no handle for, after an unknown acquisition. But a token can be in use without a handle: after `Detach`, or from a transaction.
Releasing that would make two holders. The client now resolves only its own write, and releases only that token.

The simulator found the other mistake, in one of its first 300 seeds. A put of a host's earlier session was still being retried, and replaced the record that its next session had written.
That is linearizable, but the record then vanished while the host was alive. A put now fails if the record has a later token of the same session key.
