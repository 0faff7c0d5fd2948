# Power loss on separate machines

## Problem

A killed process leaves its writes in the page cache, so no signal can show whether the log's fsync works. The simulator
drops unsynced data, but only from its own model of a disk.

## Method

Four nodes and three controller members ran on seven 1-core KVM guests, whose ext4 data disk can be made to drop what was
not synced. A cut kills the processes without closing their connections. A second later `bench/fleet/machine reboot`
deleted the markers, as a reboot would, and started the usual command. A further machine ran, at commit `a5e6966`:

```sh
epochkv bench --leases 30000 --workers 30 --schedulers 4 --rate 3000 --read-share 0.5 --records 5000 \
  --min-value-bytes 1024 --max-value-bytes 8192 --ttl 15m --duration 190s --history run.history
```

The long TTL keeps a lost write from looking like an expiry. There were 41 cuts in 160 s: 14 of all seven machines, 11 of
one node and 16 of one controller member. No cut waited for the cluster to be healthy.

**These disks keep `O_DIRECT` writes whether or not they are synced**, and the log uses them. So the release binary tests
only snapshots, file names and recovery here. Two further builds, made with `go build -overlay`, took the same cuts.

| | Release | Buffered log | Buffered log without fsync |
|---|---|---|---|
| Change | | `UsesPageCache`; 2 MiB segments; snapshots from 16 MiB | The same, and no `SyncOnWrite`, on the nodes |
| Operations, all linearized | 676,000 | 676,000 | |
| Errors, unknown outcomes, violations | 0 | 0 | 529,830 errors |
| Keys in the final read | 35,000 of 35,000 | 35,000 of 35,000 | 0 |
| Log segments used, for each node | 113 to 124 | 615 to 726 | |
| Hash comparisons after the last cut; mismatches | 184; 0 | 188; 0 | |
| Longest wait | 11.2 s | 5.4 s | Never served again |

The longest waits are not those of one cut: some cuts of all machines were 3 s apart.

## The check can fail

Without the fsync, the first cut of all machines left no node with a copy. The controller reported every partition as lost
and served nothing, which is right. But `check` passed that history, because no answer was wrong. It now fails if a written
key has no final read.

A second run synced all disks once, about 2 s before a single cut, so that only the logs' tails were lost. The cluster
came back healthy with old values, and `check` reported 297 violations among 26,000 operations.

## Limits

These disks never tear a 4 KiB block, and any fsync also saves all creates and renames. Torn sectors and a missing directory
sync are tested only on the simulated disk. Nothing here shows that a real drive honours `O_DSYNC`.
