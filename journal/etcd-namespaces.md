# etcd namespaces

## The problem

No existing software could use the store, because it spoke no known protocol. The API that most lock and election software speaks is etcd's. A log of
the calls of etcdctl, npm's `etcd3`, Patroni and kube-apiserver showed that they need one order over all keys: a lock compares create revisions, and a lease
deletes its keys in one revision. `LeaseGrant` names no key, so a server cannot even choose a partition for it. A namespace therefore lives in one partition.

## Where the state lives

| Option | Verdict |
|---|---|
| Map etcd's calls onto native keys and leases | No. It would be an approximation: no old revisions, no else branch, no lease with several keys. |
| A second store beside `kv.Store`, with a B-tree of Go objects | This was the plan, with an estimate of 3,400 lines. It needs its own log effects, snapshot cursor, loader, state hash, split and memory accounting, and a way to undo uncommitted entries. Each is a new place for a wrong answer. Millions of pointers would also lengthen the garbage collections that delay renewals. It was not built. |
| **Hidden records in the existing table** | Chosen. The evaluator has about 1,100 lines and the adapter 200. There is no new effect and no new snapshot item, only a fifth record space. |

The choice costs three records for each put (head, key, change) and an ordered insertion. A compaction costs a log entry of about 25 bytes for each removed record, where a store of
its own would replicate one number. The table's pending writes had only point lookups, so the adapter keeps the names of pending insertions in a B-tree, and merges them into ranges.

The record space has the value `0x40`, a free flag bit, so the mask that finds a record's space changes and the hot path gains no instruction.

## Large results

A native response has at most 5 MiB, a stored outcome should be small, and a shard must not scan for long. Rejecting large ranges would break Kubernetes' lists.
Pinning the further pages to a *revision* fails for a range in the middle of a transaction, and for the previous values of a deletion. Pinning them to the *sequence* of the last
change covers all three with one mechanism, and needs no state in the owner.

## Watches

The [protocol's proposal](protocol-version-3.md) made an etcd watch a watch of a push stream. That was dropped: streams carry user keys from a history that is bounded by time, and an etcd watch
needs all changes since a compaction. One long poll for each watch would wake 56 polls for each write of an idle Kubernetes cluster. One feed for each listener and namespace wakes one.
Its price is that a listener with any watch receives all of the namespace's events, as every etcd member does.

The proposal also had one operation with etcd's own encoding in new fields. The calls instead travel in `value`, in messages of our own. `Request` and `Response` do not grow, admission
already counts that field, and the node's core imports nothing of etcd. Four operations replace the one, because the client and the scheduler derive retries and classes from the operation.

## A name that is used again

At first a namespace always started at revision 1, like a new etcd cluster. An independent test killed a watcher's listener, deleted and created the namespace, and wrote eight keys.
The watcher resumed at its old revision, and missed five of them without an error. Fencing tokens fell too. Always starting at the partition's version would end that, but a first
namespace would then differ from etcd, and could not be compared with it. So a deletion leaves one small record for ever, and only a name with that record, or a partition with a version jump, starts high.

## Members

Patroni replaces its endpoints with the member list. The nodes do not know each other's etcd listeners, and a listener's address need not lead to the same namespace, or be the one
that clients use. So the operator names them, in `--etcd-members`. Taking them from the controller's map was not built.

## What the comparison with etcd showed

The rules were first read in etcd 3.7's source, and the comparison then agreed on its first complete run. These are the surprises that the namespace reproduces:

- All comparisons of nested transactions see the state before the outermost one.
- A range with a sort target but no sort order applies its limit before it sorts.
- The check for duplicate keys ignores a deletion without an end, so one revision can change a key twice.
- A negative revision means the present in `Range`, and is compacted in a transaction. `Compact(0)` succeeds once.
- A watch that starts at the compact revision gets its events, but no previous values.

It does not reproduce these:

- etcd reports no progress on a stream until the client has cancelled each compacted watch. The first run of the comparison hung on that.
- etcd 3.7 omits the lease from a keys-only range, and 3.6 does not. The namespace reports 3.6.0.
- By its source, etcd crashes on a put with `ignore_value` whose key the same transaction has deleted. That was not run. The namespace takes the value from before the transaction.
- etcd 3.7.5 exited at seed 26 with "range failed to find revision pair". The seed passes once it compacts at no revision that changes a key twice, so the test now omits those compactions.
  The exit was silent at first, because the test had discarded etcd's log.

Seeds 1 to 62, of 2,500 calls each, agree.

The simulator's scenario passed seeds 1 to 630 but one. In seed 516 the namespace's creation got no answer within 10 s, before any fault. With 10% of the messages lost, a request that a
relay had lost waited that long, because the relay answered pings. A native transaction in the same run did too. [That is fixed](bugs/lost-relay-delays-all-clients.md).

## Floods

The first flood test shared a process with the lease holders, whose goroutines it starved, so its failures for puts and keep-alives showed little. Two of its failures were real.
All nodes and the flood shared 2 cores, and the leases had a TTL of 3 s.

| Flood | Before | Cause | Change | After |
|---|---|---|---|---|
| 6,000 callers count, or compare, 10,000 keys | Keep-alives timed out after 7 s, native leases ended, and the partition failed over | The scheduler counts requests, and hundreds of them took milliseconds each | A weighted limit on each namespace's requests in flight | No lease ended. The slowest keep-alive of the counts took 71 ms. |
| 600 callers list 5 MB | No list of 834 ended in time | Their pages took turns, and each waiting call held 1 MiB | Four calls at a time read pages | 119 lists in 10 s |
| 300 callers put 1 MiB | The partition split, although one namespace filled it | The sample of 32 records missed the few large ones | The heads' exact sizes decide | No split |

The limit is for each listener, so a flood through dozens of listeners puts that many times the work into the owner's queue. That was not tested. Charging tenants by time in the
owner's scheduler would remove the dependence.

## Idle namespaces

Three nodes with TLS and 16 partitions, over 15 s, in cores for all three:

| | No namespace | 1,000, each with an idle connection | Each also with a watch |
|---|---|---|---|
| Polls of 5 s | 0.109 | 0.149 | 0.239 |
| Polls that end at the same multiple of 5 s | 0.089 | 0.133 | 0.184 |

A poll that ends alone wakes several threads in two processes. Ending them together halved the cost of the watches.

## The owner's time

`BenchmarkNamespaceUpdate` has an update's evaluation, application, sweep and share of one poll. It took 11.6 µs, with 55 allocations and 5.8 KB. Reusing the memory for
record names, encodings and decoded changes gave 10.2 to 10.8 µs, 33 allocations and 2.9 KB. The rest is spread over hash lookups that miss the cache, checksums and decoding.
In the profile of a node that only forwards and replicates, gRPC and the garbage collector take most of the time, and applying entries a tenth.

## Failover

`bench/run --kubernetes --server-cores 2 --kill-after 2 --rates 1000`, or `--pause-after`, with clients of the two other servers. The longest time without an answer, in three alternating runs:

| Fault of the owner or leader | Namespace | etcd 3.7.5, default timeouts | Ratio of the medians |
|---|---|---|---|
| SIGKILL | 33, 26 and 32 ms | 1,153, 961 and 1,546 ms | 36 |
| SIGSTOP | 523, 528 and 530 ms | 1,445, 1,117 and 989 ms | 2.1 |

The aim was five times. A silent owner misses it, because its peers wait 500 ms before they suspect it. A machine that loses power is silent too.

## Rate

`bench/run --kubernetes --server-cores 2`, three alternating rounds of 4 s, with 10,000 Lease objects and a watch at each of three servers. **Every run was invalid:** the machine's load
average was about 75, the disk was shared, and the generator's lag p99 was 4 to 36 ms. Neither store kept its p99 within 10 ms at any rate, so these runs do not give the rate within that limit.

| Updates a second | Namespace: p99 of updates; of events, in ms | etcd 3.7.5 |
|---|---|---|
| 2,000 | 12 to 14; 13 to 15 | 19 to 37; 19 to 37 |
| 5,000 | 14 to 18; 20 to 22 | 42 to 78; 44 to 132 |
| 12,000 | 38 to 59; 49 to 76 | 373 to 1,708; 2,107 to 3,834. It served 10,400 to 11,800. |
| 18,000 | It served 14,400 to 17,600. | Not run |

The servers' CPU time for an update was about equal at 5,000 a second, where idle wake-ups dominate: 549 to 612 µs against 450 to 561. At saturation it was 166 to 174 µs against 297 to 330.
