# The reproductions of earlier bugs, run again

The independent tests of 0.2.0 left 170 scripts, each of which reproduces one bug on real processes or replays a seed. They are not in the repository.
Since then the scheduler, streams, the transport, the Python client and the controller's recovery have been replaced, and many regression tests with them.
So a model that wrote none of that ran the scripts on `ce433024`, and again on `cf928088`, which has the behavior of 0.4.0 apart from one fix to `session revoke-all` through a tunnel.

On `cf928088`, the bug was absent in 165 scripts and showed in 5. Each had a result. None showed a wrong answer or lost data on either commit.

The machine was shared, at a load average of 100 to 340 on 32 cores. Several scripts ran at once, on five cores or at idle priority.
Most ran once on each commit, which proves little for a race. A script that failed a limit of time was repeated with fewer others beside it, and the table says so.
One of the three scripts of retries failed beside others on `ce433024`, and was not repeated there.

## What had come back

| Finding | Outcome |
|---|---|
| One tenant's flood of new prefix watches cost another its leases, in a form adapted to streams | [Fixed](bugs/subscriptions-cause-failovers.md#the-same-symptom-with-streams), except on nodes with a small part of a core |
| `accept-loss` failed after 15 s if `--endpoints` named only controller members, which the manual allows | Fixed in `1409a3d7`. The second pass used those endpoints. |
| Python and Java ignored the pause of a rejected renewal; Python tries isolated endpoints in turn | Fixed, and a known issue. [The check of changed tests](relaxed-tests.md#the-last-changes-before-040) found both. |
| A partition whose two replicas have lost power is not repaired by itself | Intended: they could serve beside it after a rollback of the controller. It serves once both are declared lost. |
| A default nginx resets `Pipeline` | Still a documented limit. On `cf928088` the script reached its own timeout before that reset. |

A restart after splits took 26, 13.9 and 9.4 s for a limit of 10 s, the last on `cf928088`. Release 0.3.0 took 8.9 s in one run. The peak was 437 to 474 MiB, where the bug had needed over 2.7 GB,
so the machine's load is the likely cause. The runs were not paired, and do not exclude a slower restart.

The four scripts of overload all lose leases, as [the known issues](../docs/known-issues.md#under-load) allow. Their rates are for idle cores, and theirs were about 96% busy before the fault.
These are single runs, minutes apart. They show no gain over 0.3.0, and cannot show that there is no regression: three of the four were worse.

| Leases lost | `cf928088` | 0.3.0 | `cf928088` without the fault |
|---|---|---|---|
| Three nodes get a fifth of one core; 60,000 leases | 6,214 | 678 | 0 |
| An overload of renewals; 42,000 leases, which can be lost repeatedly | 36,241 | 70,523 | 0 |
| 10,000 clients reconnect; 30,000 leases | 259 | 27 | 0 |
| A node returns | 29,547 | 905 | 0, but 696,478 calls failed |

## Adaptations

A failed set-up is no result, so each script that a new rule had rejected was adapted. The limits of the verdicts are unchanged.

| New rule | Adaptation |
|---|---|
| HTTP and gRPC writes need a permit | The scripts of delayed and repeated writes take a permit before the fault, and run on default nodes. All others have `--allow-unordered-writes`. |
| A revoked key stays occupied | The revocations in those scripts, and in that of the old backup, are immediate. |
| `restore` and `accept-loss` have required flags | `--lease-delay 0` or `--test-copy` |
| Python dials the owners, and has no gRPC | `endpoints_only=True` where the fault is in a proxy. The gRPC messages are compiled separately. The 128 watches run without nginx, whose limit was one of HTTP/2. |
| Protocol version 1 is rejected | The raw clients offer version 2. **Two scripts had passed without that, having sent nothing.** Only their figures showed it: 33 descriptors and 68 MiB, against 2,761 and 221 MiB afterwards. |
| `SUBSCRIBE` is gone | Three scripts open streams with 256 watches instead. |
| A rolling upgrade starts from 0.3.0 | Three scripts of mixed clusters use it, and one of them semaphores instead of fences. The command and the servers of 0.1.0 are rejected at once, which is the verdict of two others. |
| The Go client relays around a cut, sends small writes over UDP, and waits for a window | The holder is cut from all nodes. The puts on the dropped connection have 64 KiB. The burst of unknown writes follows one put, on a path of 600 ms. |
| A diverged copy gets no handover or repair; a controller's removal needs a working majority | The scripts go on after the rejection, and check the same outcome. |
| Kubernetes candidates start later | The set-up waits longer. The cut lasts 12.5 s instead of 11 s, after which every election has a takeover. |
| None: the machine was slow | The expired waiters have a longer TTL, and the command with 10,000 threads has longer to start. The signalled command sleeps for 20 s: with 1 s, 8 of 600 had completed, probably before the signal. |

## Verdicts

"No result" means that the set-up timed out on the busy machine.

### Lost data, two holders and wrong answers

| Bug | Scripts | `ce433024` | `cf928088` |
|---|---|---|---|
| [A late attempt of a write with an idempotency key applies again](bugs/late-attempt-applies-twice.md) | 6 | Absent | Absent |
| [An abandoned HTTP or gRPC write overwrote its caller's later write](bugs/abandoned-gateway-write-applies-late.md) | 3 | Absent | Absent |
| [Every write after a failed log write was lost at the next mount](bugs/writes-lost-after-failed-log-write.md) | 1 | Absent | Absent |
| [`safe-to-stop` accepted the disks of two controller members](bugs/safe-to-stop-accepts-two-controller-disks.md) | 1 | Absent | Absent |
| [A controller member that returned to its earlier directory lost commits](bugs/controller-returns-to-old-marker.md) | 2 | Absent | Absent |
| [A proxy or a gRPC retry policy applied a write twice](bugs/proxy-repeats-write.md) | 3 | Absent | Absent |
| [A Python write applied twice across a restore](bugs/anonymous-repetition-after-restore.md) | 2 | Absent | Absent |
| [At a quota, a renewal applies twice in a mixed cluster](bugs/renewal-applies-twice-in-mixed-cluster.md) | 1 | Absent | Absent |
| [`node remove --lost` removed the last full copy without `--force`](bugs/lost-needs-no-force.md) | 1 | Absent | Absent |
| [Two concurrent `--lost` commands removed two copies without `--force`](bugs/concurrent-lost-needs-no-force.md) | 1 | Absent | Absent |
| [A log that was cut at damage counted as a copy](bugs/damaged-log-counts-as-copy.md) | 1 | Absent | Absent |
| [The remedy for a hash mismatch named the only correct copy](bugs/hash-mismatch-names-correct-copy.md) | 1 | Absent | Absent |
| [`safe-to-stop` ignored a transfer in progress](bugs/safe-to-stop-ignores-transfer.md) | 1 | Absent | Absent |
| [`status` advised a restore for a partition that had every write](bugs/needless-advice-to-restore.md) | 1 | Absent | Absent |
| [`backup` replaced a symbolic link, and left its target old](bugs/backup-replaces-symbolic-link.md) | 1 | Absent | Absent |
| [A backup of a half-restored copy succeeded](bugs/backup-of-half-restored-copy.md) | 1 | Absent | Absent |
| [The `backup` of 0.1.0 silently omitted fences](bugs/old-backup-omits-fences.md) | 1 | Absent | Absent |
| [Tokens fell when a newer backup was restored after an older one](bugs/tokens-fall-after-second-restore.md) | 1 | Absent | Absent |
| [Tokens fell or repeated if `accept-loss` closely followed another version jump](bugs/accepted-loss-reissues-tokens.md) | 1 | Absent | Absent |
| [Controllers of 0.1.0 ignored `bootstrap --await-restore`](bugs/await-restore-ignored-by-old-controller.md) | 1 | Absent | Absent |
| [A lease's context ended after the next holder's grant](bugs/lease-context-ends-late.md) | 1 | Absent | Absent |
| [A list behind unknown writes stalled the whole client](bugs/list-stalls-client.md) | 2 | Absent | Absent |
| [A failed lock was a complete response with status 200](bugs/failed-lock-is-complete-200.md) | 2 | Absent | Absent |
| [One failed thread start ended the Python renewer](bugs/python-renewer-dies.md) | 1 | Absent | Absent |
| [A Kubernetes leader's term outlasted its own release](bugs/kubernetes-term-outlasts-release.md) | 1 | No result | Absent |
| [Two Kubernetes leaders ran after a restore](bugs/two-kubernetes-leaders-after-restore.md) | 1 | Absent | Absent |
| [`lock` killed a command with many threads too late](bugs/lock-kills-large-tree-late.md) | 1 | No result | Absent |
| [A forward jump of a node's clock makes two holds overlap](bugs/clock-jump-overlaps-holders.md) | 1 | Absent | Absent |
| [A Python handle outlived answers that showed its loss](bugs/python-handle-ignores-loss.md) | 1 | Absent | Absent |
| [`Resolve` reported "not applied" for an applied write](bugs/resolve-reports-not-applied.md) | 1 | Absent | Absent |
| [`Resolve` under another TLS identity denied an applied write](bugs/resolve-under-another-identity.md) | 1 | Absent | Absent |
| [Go, Python and the commands reported a repeated write as not applied](bugs/go-repetition-reports-not-applied.md) | 1 | Absent | Absent |
| [With TLS, a gateway's failed `Lock` stayed held](bugs/failed-lock-stays-held.md) | 1 | Absent | Absent |
| [A `Lock` that failed as not applied had been granted](bugs/failed-lock-was-granted.md) | 1 | Absent | Absent |
| [An unknown release applied after its client had read the lease as held](bugs/unknown-release-applies-after-read.md) | 1 | Absent | Absent |
| [A token of 0 or an empty idempotency key was dropped](bugs/zero-condition-is-dropped.md) | 2 | Absent | Absent |
| [`txn` changed quoted bytes that are not UTF-8](bugs/txn-changes-quoted-bytes.md) | 1 | Absent | Absent |
| [Exit status 1, "certainly not applied", followed applied changes](bugs/exit-status-1-after-applied-change.md) | 1 | Absent | Absent |
| [`lease revoke` printed a token that it did not revoke](bugs/revoke-prints-other-holder.md) | 1 | Absent | Absent |
| [An interrupted `watch --count` exited 0](bugs/interrupted-watch-exits-0.md) | 1 | Absent | Absent |
| [A lock goes to an expired waiter](bugs/lock-goes-to-expired-waiter.md) | 1 | Absent | Absent |
| [The simulator reported an early deletion](bugs/simulator-reports-early-deletion.md) | 1 | Absent | Absent |

### Crashes, memory, and one client's harm to others

| Bug | Scripts | `ce433024` | `cf928088` |
|---|---|---|---|
| [The Go client panicked when a watch reported the end of its own lease](bugs/watch-of-own-lease-panics.md) | 2 | Absent | Absent |
| [Overwrites below the disk quota filled every disk](bugs/overwrites-fill-the-disk.md) | 2 | Absent | Absent |
| [A batch of renewals of a large value kills one owner after another](bugs/renewals-of-large-value-exhaust-memory.md) | 2 | Absent | Absent |
| [Stalled prefix watchers exhaust a node's memory](bugs/stalled-prefix-watches-exhaust-memory.md) | 1 | Absent | Absent |
| [Concurrent reads of one large value exhaust a node's memory](bugs/shared-reads-exhaust-memory.md) | 2 | Absent | Absent |
| [Concurrent HTTP or gRPC lists exhaust a node's memory](bugs/concurrent-lists-exhaust-memory.md) | 1 | Absent | Absent |
| [Partial HTTP requests exhaust a server's memory](bugs/http-headers-exhaust-memory.md) | 2 | Absent | Absent |
| [Open gRPC streams exhaust a node's memory](bugs/open-grpc-streams-exhaust-memory.md) | 3 | Absent | Absent |
| [A cursor that names absent partitions exhausts a node's memory](bugs/cursor-names-absent-partitions.md) | 1 | Absent | Absent |
| [Clients that stopped reading exhausted the descriptors](bugs/stalled-readers-exhaust-descriptors.md) | 1 | Absent | Absent |
| [Each reset of a shared link leaked a descriptor](bugs/link-resets-leak-descriptors.md) | 1 | Absent | Absent |
| [A restart after splits replays the ancestor's log for each descendant](bugs/restart-exceeds-the-memory-budgets.md) | 1 | Shows | Absent |
| [Replay keeps every entry that a member has missed](bugs/restart-exceeds-the-memory-budgets.md) | 2 | Absent | Absent |
| [Replay gives each copy a full history](bugs/restart-exceeds-the-memory-budgets.md) | 2 | Absent | Absent |
| [Stored transaction results exceed the node's memory bound](bugs/transaction-results-exceed-memory.md) | 2 | Absent | Absent |
| Log buffers and history of large values have no bound for the node | 1 | Absent | Absent |
| [Reads at a replica exceeded the memory bound](bugs/replica-read-outgrows-its-charge.md) | 1 | Absent | Absent |
| [Cancelled gRPC calls leak the buffer account](bugs/cancelled-calls-leak-buffers.md) | 1 | Absent | Absent |
| [Renewals hide the unread watches on their connection](bugs/renewals-hide-unread-watches.md) | 1 | Absent | Absent |
| [Subscriptions with old cursors cause failovers](bugs/subscriptions-cause-failovers.md) | 1 | Shows | Absent |
| [A flood of `ROUTES` ended another tenant's leases](bugs/routes-flood-ends-leases.md) | 1 | Absent | Absent |
| [A huge packed list caused failovers](bugs/packed-list-causes-failovers.md) | 1 | Absent | Absent |
| [`SUBSCRIBE` bypasses `--max-client-waiting`](bugs/subscriptions-bypass-waiting-limit.md) | 1 | Absent | Absent |
| [Queries of lease history fail over a healthy owner](bugs/lease-history-causes-failover.md) | 1 | Absent | Absent |
| [Relayed reads of large values caused failovers](bugs/relays-displace-heartbeats.md) | 1 | Absent, at the second run | Absent |
| [Without TLS, nodes at their connection limit rejected their own gateways](bugs/full-nodes-reject-gateways.md) | 1 | Absent | Absent |
| [A node that fails above its quota blocks all growth](bugs/absent-node-blocks-growth.md) | 3 | Absent | Absent |
| [The outcomes of idempotency keys fill the quota of an empty store](bugs/keyed-outcomes-fill-quota.md) | 3 | Absent | Absent |
| [Spare pages keep an empty node above a small quota](bugs/spare-pages-fill-quota.md) | 2 | Absent | Absent |
| [A rejection at the quota is replayed after there is room](bugs/quota-rejection-is-replayed.md) | 1 | Absent | Absent |

### Failovers, repairs and commands that do not finish

| Bug | Scripts | `ce433024` | `cf928088` |
|---|---|---|---|
| [A failover in a burst stalls the new owner for up to 50 s](bugs/retries-scan-all-outcomes.md) | 3 | Shows in 1 | Absent |
| [After a failover, idle watches keep a busy partition down](bugs/watches-scan-the-history.md) | 1 | Absent, at the second run | Absent |
| [With the first of two nameservers down, nothing failed over or restarted](bugs/dead-nameserver-blocks-failover.md) | 2 | Absent | Absent |
| [Partitions without a quorum blocked their owner's other partitions](bugs/quorum-loss-blocks-other-partitions.md) | 1 | Absent | Absent |
| [An exclusion ended just before the failover that needed it](bugs/exclusion-ends-without-evidence.md) | 2 | Absent | Absent |
| [A new owner's fetches saturated or reset the link between the survivors](bugs/fetches-saturate-the-link.md) | 1 | Absent, at the second run | Absent |
| [Fetch replies exceed the frame limit](bugs/fetches-saturate-the-link.md) | 1 | Absent, at the second run | Absent |
| [Above 2,048 partitions, forwarded calls waited over 20 s after a failover](bugs/forwarding-follows-a-failover-slowly.md) | 1 | Absent | Absent |
| [A disk that stalled during a catch-up blocked every repair](bugs/stalled-receiver-blocks-repair.md) | 3 | Absent | Absent |
| [Nothing was repaired after both replicas lost power](bugs/owner-is-never-repaired.md) | 1 | Shows; absent after `--lost` | Absent after `--lost` |
| [Behind a flow of other expiries, abandoned leases never expire](bugs/expiries-starve.md) | 1 | Absent | Absent |
| [A lease expired during an outage](bugs/lease-expires-beside-a-sealed-replica.md) | 1 | Absent | Absent |
| [The split of a large partition failed over other partitions](bugs/split-causes-a-failover.md) | 1 | Absent | Absent |
| [A large value at the first key prevents the automatic split](bugs/large-first-key-prevents-split.md) | 1 | Absent | Absent |
| [`controller remove --lost` during an uncommitted removal blocked the controller for good](bugs/lost-during-controller-removal.md) | 1 | Absent | Absent |
| [A failed `controller remove --lost` left a follower ignoring a live voter](bugs/partial-lost-declaration.md) | 1 | Absent | Absent |
| [`accept-loss` never completed](bugs/accept-loss-never-completes.md) | 2 | Absent | Absent |
| [Two survivors that shared no partition both counted as isolated](bugs/survivors-count-as-isolated.md) | 1 | Absent | Absent |
| [`backup` failed beside a stream of large writes](bugs/backup-fails-beside-large-writes.md) | 1 | Absent | Absent |
| [A void version change stopped every controller member after a downgrade](bugs/void-version-change-prevents-downgrade.md) | 1 | Absent | Absent |
| [Nodes learned of a new cluster version late](bugs/nodes-learn-cluster-version-late.md) | 1 | Absent | Absent |
| [A node that was cut off from the controller never left a restore's lease delay](bugs/silent-node-never-leaves-lease-delay.md) | 1 | Absent | Absent |
| [An interrupted `node remove` only drained the node](bugs/interrupted-node-remove.md) | 1 | Absent | Absent |
| [Removing a drained node left two working nodes](bugs/removal-of-drained-node.md) | 1 | Absent | Absent |
| [A snapshot of a later format was rejected only after the log had changed](bugs/newer-snapshot-changes-the-log.md) | 1 | Absent | Absent |
| [`dev --data-dir` never started again after `node remove`](bugs/dev-cannot-restart-after-removal.md) | 1 | Absent | Absent |

### Clients that hang or lose a lease

| Bug | Scripts | `ce433024` | `cf928088` |
|---|---|---|---|
| [The retry budget kept a light client from healthy nodes](bugs/retry-budget-starves-recovery.md) | 2 | Absent | Absent |
| [The client dialed departed nodes before its replicas](bugs/search-among-departed-nodes-is-slow.md) | 2 | Absent | Absent |
| [A restart leaves a client with 1,000 prefix watches without events](bugs/moves-exhaust-watch-quota.md) | 1 | Absent | Absent |
| [Dropped connections stalled the Go client for over 10 s](bugs/dropped-connections-stall-client.md) | 2 | Absent | Absent |
| [A client's own large writes cost it its lease](bugs/bulk-writes-starve-renewals.md) | 1 | Absent | Absent |
| [A renewal throttle outlasted its overload](bugs/throttle-outlasts-overload.md) | 1 | Absent | Absent |
| [`Resolve` returns unknown 13 s after a write, not 20 s](bugs/outcomes-expire-early.md) | 3 | Absent | Absent |
| [Waiting watchers get `HISTORY_LOST` for one large write](bugs/waiting-watch-loses-history.md) | 1 | Absent | Absent |
| [Renewals of other keys end a prefix watch](bugs/renewals-end-prefix-watch.md) | 2 | Absent | Absent |
| [A resumed Kubernetes leader kept its record and did no work](bugs/resumed-elector-does-no-work.md) | 1 | Absent | Absent |
| [`Observe` ended with `ErrTooManyRequests` in a failover](bugs/observe-ends-under-overload.md) | 1 | Absent | Absent |
| [A list of keys with one tag outlasted `RequestTimeout`](bugs/skewed-list-is-slow.md) | 1 | Absent | Absent |
| [An unavailable partition failed a batch's other reads](bugs/batch-reads-block-each-other.md) | 1 | Absent | Absent, at the second run |
| [A lock with an idempotency key loses its position after 10 minutes](bugs/long-lock-wait-loses-position.md) | 1 | Absent | Absent |
| [A default nginx resets a `Pipeline`](bugs/nginx-resets-pipeline.md) | 1 | Shows | Shows |
| [A dead rack cost a Python client its lease](bugs/python-rack-loss-outlasts-lease.md) | 1 | Absent | Absent |
| [Python's retry budget delayed a failover](bugs/python-retry-budget-delays-failover.md) | 1 | Absent | Absent |
| [Python kept a node's old address for 30 s](bugs/python-keeps-stale-address.md) | 1 | Absent | Absent |
| [A Python client hung after a fork](bugs/python-hangs-after-fork.md) | 1 | Absent | Absent |
| [Behind nginx, 128 Python watches blocked renewals](bugs/python-watches-block-renewals.md) | 1 | Absent | Absent |
| [A slow Python loss callback cost the other leases](bugs/python-callback-blocks-renewer.md) | 1 | Absent | Absent |
| [A dead node's Python waiters stalled a lock](bugs/python-waiters-of-dead-node-stall-lock.md) | 1 | Absent | Absent |
| [A Python lock with a huge timeout hung](bugs/python-lock-hangs-with-huge-timeout.md) | 1 | Absent | Absent |
| [`lock` killed a command that released its own lease](bugs/lock-has-no-grace-period.md) | 1 | Absent | Absent |
| [`lock` lost a signal that reached its group while the command started](bugs/lock-loses-group-signal.md) | 1 | Absent, at the second run | Absent |
| [A background `lock` died of Ctrl-C](bugs/background-lock-dies-of-interrupt.md) | 1 | Absent | Absent |

### Leases lost under load

| Bug | Scripts | `ce433024` | `cf928088` |
|---|---|---|---|
| [CPU starvation ends leases](bugs/cpu-starvation-ends-leases.md) | 1 | Not run | Shows |
| An overload of renewals ends leases | 1 | Not run | Shows |
| [Paced accepts outlasted leases](bugs/paced-accepts-outlast-leases.md) | 1 | Not run | Shows |
| A node's return sheds or delays calls | 1 | Not run | Shows |
