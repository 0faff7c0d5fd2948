# The models, mutants and seeds of 0.4.0, and its frozen format

The last change of behavior is `cf928088`. The plan was every search of `spec/run full`, every mutant, and 100,000 new seeds.
The runs had idle priority on a 32-core guest whose load average was 110 to 310, with up to 21% of steal time. A process got a fifth to a half of a core.
**The seeds and the largest searches did not finish.**

## Models

173 of the 186 searches at `ce433024` ran, each with its expected result. They include every search of the models that are new since 0.3.0: `lease`, `permit`, `rollback` and `session`.
`session.pml` then changed, and its 11 searches ran again at `1c63f84c`, with the expected results.

These 13 did not finish, or did not start. Their models have not changed since `53f6f53`.

```text
partition MAX_EPOCH=2 MAX_RESTARTS=0 EXCLUSION CLONED_NODE=1
partition MAX_EPOCH=2 MAX_RESTARTS=0 EXCLUSION CLONED_NODE=0
partition MAX_EPOCH=2 MAX_RESTARTS=1 EXCLUSION
partition MAX_EPOCH=2 MAX_RESTARTS=0 EXCLUSION SPLIT
partition MAX_EPOCH=2 MAX_RESTARTS=1 REPLICA_READ
partition MAX_EPOCH=3 MAX_RESTARTS=0 REPLICA_READ
partition MAX_EPOCH=2 MAX_RESTARTS=0 REPLICA_READ EXCLUSION
partition MAX_EPOCH=2 MAX_RESTARTS=0 REPLICA_READ LOST_NODE
partition MAX_EPOCH=1 MAX_RESTARTS=1 REPLICA_READ MOVES
partition MAX_EPOCH=1 MAX_RESTARTS=1 REPLICA_READ CLONED_NODE=0
partition MAX_EPOCH=1 MAX_RESTARTS=1 REPLICA_READ CLONED_NODE=1
controller MEMBER_COUNT=3 MAX_TERM=3 OLD_DISK SHUTDOWNS=1
controller MEMBER_COUNT=3 MAX_TERM=2 OLD_DISK SHUTDOWNS=2
```

Starting in the order of `checks.txt` was a mistake: the first six searches were of unchanged models, and held every slot for ten minutes.

## Mutants

All 128 were killed in `.ci/run` at `5b48158f`, and the unmodified code passed the same 865 runs. A separate run at `cf928088` was stopped unfinished.

## Simulator seeds

| Commit | Scenario | Seeds | Failed |
|---|---|---|---|
| `ce433024` | `random` | 5,000 | 0 |
| `ce433024` | `random-sessions`, `random-rollbacks`, `random-datagrams`, `random-replica-reads`, `namespaces`, `permits`, `fences`, `sparse-watches` | 600 of each | 1 |
| `cf928088` | `random` | 24,000 | 0 |
| `cf928088` | `fences` 300, `namespaces` 300, `permits` 300, `random-datagrams` 300, `random-replica-reads` 300, `random-rollbacks` 300, `random-sessions` 2,000, `sparse-watches` 200 | 4,000 | 3 |

No seed reported a violation of safety. A failed seed ends before the last checks of its history. A seed of `random` takes about 0.4 s of a core, so 100,000 need 11 core-hours.

### The seeds that failed

| Seed | Message | Cause |
|---|---|---|
| `permits`, 1799570294000094 at `ce433024`, and 1799572850015308 at `cf928088` | Waited 10 s for a rejected permit | The scenario's own precondition, before any fault. Both delay 3% of the messages by up to 2.5 s or more. Hundreds of calls were answered, but the scenario counted no rejection. |
| `random-sessions`, 1799572850014668, at `cf928088` | A session's key remains after its hosts have stopped | The seed has a TTL of 208 ms, and commits that take 250 to 400 ms. An acquisition repeats its first renewal until one takes under half of the TTL, and this one had no deadline. It sent renewals for 250 s, and never returned. |
| `random-rollbacks`, 1799572850020905, at `cf928088` | Waited 2 minutes for the members to follow one leader | **Not found.** One member of five got another disk 0.15 s after a recovery had formed its group. It followed the new leader, then logged that a recovery had replaced its group, left it, and joined no other. The four others kept a leader. [Found later](bugs/member-waits-for-a-lost-group.md). |

The last two are [known issues](../docs/known-issues.md). `OpenSession` and `TryLock` have the client's timeout, so only a call that waits can renew without end.

## Format 4

`format-4.zip` and `format-4-loss.zip` were written by the code of `cf928088`, and added in `26109019`.

- The first has TLS, because the scope of an outcome and the author of a revocation come from a certificate's name. It holds no certificate, which would expire: the test issues new ones with the same name.
- The first attempt had the second set of keys in its snapshots too, because the new forms filled the small log. The writer now restarts the cluster with a large log between the two sets.
- A version jump drops a partition's lease history and compacts its namespaces. So the lease delay is in a partition that holds neither the namespace nor the revocation that the test reads.
- An accepted loss affects every partition of three nodes, so it has its own archive.

Three planted faults each failed the test: a decoder that ignores the suspension of a lease delay in an entry, one that ignores it in a snapshot, and one that shortens a revocation's author.

## The manual

Every flag, test, metric and path that the pages name was looked up in the source. The commands of the first page, of HTTP, sessions, namespaces, backups and certificates ran against `epochkv dev`.
Besides outdated sentences, that found two faults:

- The version came from a Git tag, and no release has one. The packages called themselves 0.0.0. It is now a constant.
- The alert `EpochkvOverloaded` counted only rejections. A node that lacks CPU time now grants windows instead, so the alert stayed silent. It also reads `epochkv_overloaded` now.

## Namespaces and packages

These ran at `8ac57879`, on four shared cores.

| Check | Result |
|---|---|
| Random calls against etcd, two seeds; the history under faults; mutexes and elections | Passed |
| etcdctl, `etcd3`, Patroni and kube-apiserver through faults | Passed |
| Six floods in one namespace | No lease ended elsewhere. **The flood of counts failed the test:** its partition changed its epoch, for a reason that was not recorded. Three more runs of it at `cf928088`, which logged the reasons, had no change. |
| The Python wheel and the Java archive, installed outside the checkout, with every example of their pages | Passed. The wheel was built without isolation, and used installed dependencies. |
| The conformance suite for Go, Python and Java | Passed |
