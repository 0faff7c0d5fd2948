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
