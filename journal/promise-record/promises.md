# The promises that 0.3.0 and 0.4.0 added

This list was made from the guide and the operators' manual, by no author of the code. [The audit's table](../../audit/README.md#promises) has the earlier promises.
Names in bold are rules of `check.py` in [the recorder](recorder.patch). *No* means that [this record](../promise-record.md) does not check the promise; other tests may.

| ID | Promise | Conditions | Checked |
|---|---|---|---|
| | **[Write permits](../../docs/guide/http-and-grpc.md#write-permits) and the order of writes** | | |
| P1 | A write with a permit applies at most once, on whichever nodes it is repeated. | 10 minutes of serving time | **at-most-once**, for repetitions within 15 s |
| P2 | After `PERMIT_REQUIRED` nothing has applied, and a repetition with the same permit returns the first outcome. | | **at-most-once**, **failed-write-applied** |
| P3 | An unknown write never overwrites one that its caller began later: in Go, Python, Java, the commands, and with a permit. | Not with `Epochkv-Unordered` or `--unordered` | **write-order** |
| P4 | A write that needs a permit and has none gets 428. | No `--allow-unordered-writes` | No |
| P5 | Unless `ResolveWrite` says `is_applied`, the write never applies. | | No |
| P6 | `DeletePrefix` and `RevokeLeases` leave what was written after their permit. | | No |
| P7 | A `Lock` with an idempotency key continues its wait on any node, or returns the same token. | Up to its TTL | **token-identity**, **overlap**; not its position |
| | **[Revocation](../../docs/guide/guarantees.md#6-holders-of-a-lease-never-overlap-and-tokens-rise)** | | |
| V1 | A revoked token writes nothing from then on. | | **ended-token** |
| V2 | Nobody else gets the key before the holder's deadline or release. | No `--immediate` | **overlap**, **early-expiry** |
| V3 | The key reads as absent, a watch marks the revocation, and `--immediate` frees the key. | | No |
| | **[Sessions](../../docs/guide/sessions.md#sessions)** | | |
| N1 | Nobody else gets an attached lease before its session's deadline. | | **overlap** |
| N2 | An attached plain key stays as long as its session. | | **attached-key-early** |
| N3 | When a session expires, is closed or is revoked, all its keys end, each with an event. | 0.5 s; 15 s just after a change of owner | **leak**; **attached-key-late**, with 2 s between episodes |
| N4 | An attached handle ends with its session's, and no ended handle becomes valid again. | | **overlap**, **ended-handle** |
| N5 | An ordinary lease cannot be used as a session, and an attached lease cannot be revoked alone. | | No |
| N6 | A put without the session keeps the key, and one of an earlier session fails. Attaching needs the right to read the session. | | No |
| | **[Transfers](../../docs/guide/sessions.md#transfers)** | | |
| T1 | The key is never free in between, and a watch shows one `ACQUIRE`. | | **transfer-event** |
| T2 | The successor's token is higher, and the predecessor is fenced. | | **token-order**, **ended-token**, **fenced-write** |
| T3 | Of two claims with the successor's name, one succeeds at most. | | **token-identity** |
| T4 | An unclaimed lease expires. It keeps its value. | | **leak**; not the value |
| | **[Semaphores and read locks](../../docs/guide/sessions.md#semaphores-and-read-locks)** | | |
| M1 | A semaphore has at most its number of holders. Holders with different numbers exclude each other. | | **overlap** |
| M2 | No writer holds a key beside a reader. | | **overlap**, **fenced-order** |
| M3 | Each holder has its own token, above all earlier ones. | | **token-identity**, **token-order** |
| M4 | Waiters are served in order of arrival, so readers starve no writer. | | **lock-order**, for native clients between episodes, with a margin of 0.5 s |
| M5 | The key has the count of its holders, and the history lists them. | | No |
| | **[Leases in transactions](../../docs/guide/sessions.md#leases-in-transactions)** | | |
| X1 | A transaction acquires all its leases or none, and only free keys. | One `{tag}` | **atomic-acquisition**, **overlap**; not in Python and Java |
| X2 | It releases and transfers them in the same way. | | Releases, by **overlap** and **leak**; not transfers |
| | **[Pushed watches](../../docs/guide/client.md#lists-and-watches)** | | |
| W1 | Every change arrives once, each key's in order, or the watch ends with `HISTORY_LOST`. | | **watch-gap**, **watch-order**, **watch-content**, **watch-end**; not the command `watch` |
| W2 | A cursor resumes an HTTP or gRPC watch on any node. | | The same rules, with a new node every 5 s |
| W3 | The history covers 30 s. An idle watch costs almost nothing, and its cursor advances. | 52 MiB on a node | Only by the count of lost histories |
| | **[Zones](../../docs/operations/zones.md) and [slow nodes](../../docs/operations/operations.md#slow-nodes)** | | |
| Z1 | The cluster serves through the loss of any one of three zones. | Load below two thirds of the capacity | **failover-bound**, **live-holder** and all safety rules, for a cut, a pause and a power loss |
| Z2 | A zone that returns catches up unaided. | | **health** |
| Z3 | A slow node hands over its partitions, keeps the mark under a new leader, and gets them back after a probation. Nothing moves if all are slow. | Two thirds of the nodes have spare CPU time | By reading the log of the owners |
| Z4 | The verdicts of `status` on a zone's loss; `safe-to-stop --whole-zone`; repairs in other zones after 30 s | | No |
| | **[The controller's disks](../../docs/operations/controller.md#recovering-from-the-loss-of-most-disks)** | | |
| R1 | After the loss of all its disks, `controller recover` keeps the cluster's keys and leases. | The nodes' disks are intact | All rules, during moves and splits |
| R2 | Members that return with old images take the missing changes from the nodes. | The same | All rules, after moves, splits and accepted losses |
| R3 | `recover` changes nothing while the controller works. It takes 5 s. New addresses work. | | No |
| | **[Restores](../../docs/operations/backup.md) and [accepted losses](../../docs/operations/operations.md#losing-two-copies)** | | |
| B1 | A restore has each write from before the backup, and each tag at one moment, under higher versions. | | **restored-value**, **restored-tag**, **restored-version** |
| B2 | No holder of a lost lease overlaps with the next, and tokens rise, also for attached leases. | `--lease-delay` covers the TTL | **overlap**, **token-order** |
| B3 | Running clients follow the successor, and their old watches end. | | **watch-gap**, **leak**, and the later calls |
| B4 | The delay of an accepted loss starts only after every session is revoked. | No `--skip-partitions` | **overlap**, with killed commands, splits, power losses and a rollback |
| B5 | A backup completes while writes outrun the history. | | `spill.py` |
| B6 | Restored fences and idempotency keys; `--above-version`; an interrupted restore | | No |
| | **[Tickets and withdrawn keys](../../docs/operations/security.md#renewal-and-revocation)** | | |
| K1 | A ticket ends with its certificate's authority, within 15 s. | | **withdrawn-identity**, for Go |
| K2 | Replacing the authority needs no restart, and clients that have the new files go on. | HTTP and gRPC calls can be rejected for a second | **failover-bound**, **live-holder** |
| K3 | The cluster key is replaced within a minute, which ends a planted key. A ticket has only its certificate's rights. | | No |
| | **[Python](../../docs/guide/python.md) and [Java](../../docs/guide/java.md)** | | |
| C1 | The six promises, and those above, hold for both clients. | | All rules; in Python only for `epochkv.aio` |
| C2 | A handle is right after a pause, and ends before its lease can expire. | | **overlap**, with pauses of 8 s |
| C3 | Both use renewed certificate files without a restart. | | As K2 |
| C4 | Forks, suspends, caches, elections, fences, `resolve`, and idempotency keys | | No |
| | **[etcd namespaces](../../docs/guide/etcd-namespaces.md)** | | |
| E1 | Reads are linearizable, also with `serializable`. Transactions are atomic, and no retry applies a write twice. | | **linearizable**, **atomic-read**, **atomic-write**, **at-most-once** |
| E2 | One revision orders all keys, and a watch delivers every change in that order. | | **etcd-revision-order**, **etcd-watch-order**, **watch-gap** |
| E3 | A lease lasts for its TTL, and its keys end with it. | | **overlap**, **early-expiry**, **leak** |
| E4 | A restore or an accepted loss continues at a higher revision, and compacts the earlier ones. | | **token-order**, **watch-gap**, **restored-value** |
| E5 | Quotas, compaction, old revisions, limits, the JSON gateway, the isolation of namespaces, and the time of a failover | | No |
| | **[`epochkv lock`](../../docs/reference/cli.md#containment)** | | |
| L1 | No descendant of the command outlives the lease, even if `lock` is stopped or killed. | Not `--containment none` | **overlap**, for a descendant in its own session, in the default mode |
