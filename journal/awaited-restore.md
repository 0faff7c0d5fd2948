# Keeping clients out until a restore completes

## The problem

The recovery procedure of 0.1.0 ended with "let clients in". But workers keep running in a disaster, and the new cluster has the
old addresses. In an outside check they reached it before `restore` did, got token 3 after tokens above 52,000, and their keys
made the restore fail. The procedure also left it to the operator to wait for holders of leases that were newer than the backup.

The tests missed it because they followed the procedure: no client acquired or wrote anything between the bootstrap and the restore.

## Where the state lives

The options were compared by reasoning, and the last was built.

| Option | Objection |
|---|---|
| A marker key in each partition | Someone must write it before the first client arrives, and a split gives it to one child only. |
| A flag in each partition's state | A new entry form and snapshot field. No single moment at which the cluster opens. |
| A phase in the controller's state | Nodes learn it late. That is harmless, because each later phase permits clients more. |

The phase is in the reply to a node's registration, so no process serves without one. Nodes stored nothing at first, which [was a bug](bugs/lost-restore-is-awaited-again.md).

The restore's requests carry `is_restore`. The administrator role could not identify them, because a plaintext cluster has no roles.
After the completion that flag is rejected, so that a second `restore` process cannot bring back a deleted key. Other requests get
`OVERLOADED`, which clients of 0.1.0 already retry.

The first sketch kept the key `epochkv/restore-in-progress`. An interruption between its deletion and the controller's commit would
then have left a closed cluster that looked "not empty". The controller now holds the backup's checksum instead.

## Timing the lease delay

A deadline in wall time would need synchronized clocks. Each controller member instead counts on its monotonic clock from the
moment at which it applied the completion, which is never early. That alone would start again at each restart, and a TTL can be
7 days. So the leader commits the elapsed time every 5 s. With a leader restarted every 7 s, a delay of 60 s ends
after at least 60 s and within 120 s (`TestLeaseDelayEndsNoSoonerAndDespiteLeaderRestarts`).

One lease with a TTL of days would block all grants for as long, so the operator can restate the delay while it runs.

## Succession

Only an awaited restore names a predecessor, and only when it completes. A client that had followed from A to B would be stranded
if B failed and A's backup was restored into C, so `--also-replaces` adds B. Following any cluster with a common predecessor was rejected:
two restores of one backup could then exchange clients.

The first end-to-end test expected a waiting `Lock` to carry on into the successor. It ends with `ErrWrongCluster`, as every call
in progress does, and the worker's next call succeeds.
