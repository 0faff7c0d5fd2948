# Sessions and shared locks on real processes

An independent test, by a model, of [sessions](sessions.md), [shared keys and transfers](shared-locks.md), and [etcd namespaces](etcd-namespaces.md). Their faults had been tested mostly in the simulator.

## The checker

| Option | Verdict |
|---|---|
| Teach the linearizability model sessions and holder sets | A session's end changes keys in other partitions, so the search could no longer treat each key alone. Not built. |
| Add the kinds to the audit's trace | It needs a recorder for each of four interfaces. Not built. |
| **Check intervals** | The simulator's check of holds moved to `history.CheckHolders`, and `history.CheckTransfers` compares acknowledged transfers with a watch. |

`TestSessionsSharedKeysAndTransfersKeepTheirPromisesUnderFaults` records 300 to 600 holds and 50 to 120 transfers in 9 to 15 s, through a split, a move, a pause, a cut, a crash and a restart of all processes.
Each host ends without a release, and its holds count until their deadlines. That is what makes an early grant visible. A third of the ended hosts' sessions are then revoked.

It passed 20 runs before the cut was added, and 8 after. Five planted bugs had one run each, without the cut:

| Planted bug | Reported as |
|---|---|
| An attached lease ends without an answer about its session | Two holders |
| A revoked session's reservation is ignored | Two holders |
| A semaphore admits one more | A third holder of two permits |
| A transfer releases, and then grants | A transfer that is followed by nobody |
| A writer joins the readers | A key that never became free. The run ended before the checker. |

## Found

| Finding | Outcome |
|---|---|
| [`accept-loss` skipped sessions](bugs/accepted-loss-skips-sessions.md) | Fixed |
| Over HTTP and gRPC, an acquisition with an idempotency key succeeded with an ended or mistyped session, and the lease was then freed | It fails with `LEASE_LOST`. A put or a transaction still applies, because an earlier call may have written values. |
| A late duplicate of an attached acquisition holds its key until the session ends, not for one TTL | The guide asks for an idempotency key. |
| A namespace that was created again reused its revisions, so a watcher that had been disconnected missed events without an error. So did one that was created after an accepted loss. | It now starts at the partition's version. |

## The order of the revocation

`accept-loss` revoked the sessions only after the partition served. If the command was interrupted, or the revocation took longer than the lease delay, a lost attached lease could have two holders.
Revoking first would close that, since a lost partition grants nothing. But a command that is then rejected would have ended every session for nothing, and one unavailable partition would block every recovery.
The controller could hold the delay until all partitions have confirmed, but it knows nothing of sessions.

It now revokes first. A dry run at the controller removes the first objection. The second stays as the price: an operator must start the nodes of an unavailable partition, or declare them lost, as that partition needs anyway.
The restart of the lease delay after the revocation is gone, since the delay now begins later by itself.

## Checked once, with no finding

| Subject | Result |
|---|---|
| Rights, natively and over HTTP | No attachment to, renewal of or list of a session outside the client's prefixes. The reader of an attached key sees the name of its session. |
| One new node among two of 0.3.0 | Sessions, shared keys, transfers and acquisitions in transactions are rejected, and nothing applies. Each key had an old owner, whose message names only an unknown field or operation. |
| A test copy from a backup | Attached leases become plain ones. Shared keys and attached plain keys are absent. |
| Repetitions with an idempotency key | The same token, with its session, and no `valid_ms` |
| A namespace's lease with a TTL of 5 s | It ended 5.1 to 6.4 s after its last keep-alive, through a crash, a pause, a split, a restart of all processes and a full quota. |
| Compaction, a restore, two namespaces with TLS | Old watches end as compacted. Neither namespace reaches the other's keys, leases or events. |

Not checked: HTTP or gRPC holders and leases in transactions under faults, first-come order under faults, running holders through a restore, and a cut between only two nodes.

## Each interface through each fault

A later script, run once, created a session with five keys, a semaphore, two readers, an offered transfer and the leases of a transaction through each of HTTP, gRPC and the command line.
It then moved every partition, split each, killed a node, or restarted the cluster, and checked and ended all that state. All 488 checks held. A writer, a reader and a second writer that waited through the first three faults were served in that order.
After a restore as a test copy, old tokens were rejected, attached leases were held, attached plain keys were gone, and every feature worked again.

| Finding | Outcome |
|---|---|
| A session that was closed just after a move or a split kept its keys for 14 s, because its new owner did not know who had asked | The guide had promised half a second. It now states 15 s for that case. |
| A restored lease that a transfer had offered cannot be claimed, and expires | The guide says so. |
