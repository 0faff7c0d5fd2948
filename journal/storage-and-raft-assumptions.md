# What the code assumes of the file system and of Raft

The simulator tests the code against our model of a disk and of a machine, so it cannot find an error in that model. A model that wrote none of
the code therefore compared the assumptions with their sources: Linux man-pages 6.03, the documentation and source of Go 1.26, and
`go.etcd.io/raft/v3` v3.7.0. "Holds" means that it holds by reading, unless a test is named.

## A lost commit: the marker belonged to a directory

The simulator and the controller's tests give each machine one marker. The real marker was named by the inode of the data directory. So a member that ran
on a second directory left the first one's marker as it was, and back on the first it found a valid marker for an old log. It skipped its recovery
and helped to elect a leader that lacked a committed split. `TestControllerMemberOnItsEarlierDirectoryLosesNoCommit` shows that on real processes.
The `controller-disk` scenario missed it, because it restores a copy, which has a new inode.

A member's marker is now named by its ID and address, so each of its processes on a machine overwrites the same one. Nodes were not affected: they also
compare the marker with their previous incarnation in the registry. Members have no such registry, so one that moves to another machine and back is
still not detected. Asking the peers would detect it, but a group of three could then not restart a crashed member while another is down.

## The file system

| Assumption | Source | Outcome |
|---|---|---|
| A write with `O_DIRECT \| O_DSYNC` is durable, with the file's new size | open(2): as if followed by `fdatasync`. `O_DIRECT` alone promises nothing. | Holds |
| An unsupported `O_DIRECT` fails with `EINVAL` | open(2) | Holds. The fallback syncs each write, but recovers through the page cache; the docs now say so. |
| 4,096 bytes is enough alignment | open(2): it varies, and a misaligned call fails or is buffered | Not promised. Either result is safe. |
| No `fork` during direct I/O on heap memory | open(2) | Holds. Servers start no child, and `os/exec` uses `CLONE_VM` by default. |
| Direct and buffered I/O are not mixed | open(2) advises against it | Holds. Recovery syncs before it reads, and truncates afterwards. |
| `fdatasync` makes a truncation durable | fsync(2) names `ftruncate` | Holds |
| A name is durable only after a sync of its directory | fsync(2) | Holds for segments, snapshots, backups and the directories that we create. The parent of an existing data directory is not synced; its loss would be an empty disk. |
| A sync after a failed sync proves nothing | Not in fsync(2). [EDB's account](https://knowledge.enterprisedb.com/hc/en-us/articles/13522554539164-Lost-async-page-write-Linux-and-fsync-errors) of Linux. | Holds. The log stops the process, and a snapshot writer keeps its first error. Only `EINTR` is retried. |
| `sync_file_range` makes nothing durable, but can report an error | sync_file_range(2) | Holds. A sync follows, and the error fails the snapshot. |
| `rename` replaces atomically | rename(2), `os.Rename` | Promised for running processes only, not across a power loss. A missing or misnamed file is detected, because each checksum depends on the name or sequence. |
| `WriteAt` reports a short write | `os.File.WriteAt` | Holds |
| `File.Sync` flushes the drive on macOS | `internal/poll/fd_fsync_darwin.go` | Holds where `F_FULLFSYNC` is supported |
| A `flock` ends with its process | flock(2) | Holds. Go opens files with `O_CLOEXEC`. |
| A store to the marker raises no `SIGBUS` | mmap(2) | Holds. The file is written before it is mapped. |

`fallocate` is not used. The default marker directory is in a world-writable one, and its owner is not checked. On a machine with untrusted users,
pass `--marker-dir`, as the systemd units do.

## The Raft library

| Requirement | Source | Outcome |
|---|---|---|
| Storage messages are processed in order, and their responses follow durability | `Config.AsyncStorageWrites` | Holds. The store has one queue. |
| The hard state comes from `MsgStorageAppend` | `doc.go` | We read `Ready.HardState`, which has the same values. Changed. |
| Entries, term and vote are synced; the commit index need not be | `MustSync` | Holds |
| No durable commit index exceeds the log | `loadState` panics | Holds. Each record caps it at its entry. |
| A log with two group changes has committed the first | `hup` checks only committed entries | Holds. The second one's record carries the commit index. |
| Other messages may leave before the write | `Ready.Messages` | Not for vote requests, which we delay; see [controller-consensus.md](controller-consensus.md) |
| `ReadIndex` can be lost without notice | `Node.ReadIndex` | On a leader, only with the leadership. The calls are then redirected. |
| A read index is current | `stepLeader` gives a sole voter its commit index, which can be stale after a restart | Holds. A member leads only after applying an entry of its term. |
| A proposal can be dropped, and a group change replaced by an empty entry | `stepLeader` | `canPropose` and `proposedGroupVersion` exclude each cause |
| A failed snapshot transfer must be reported | `Node.ReportSnapshot` | Holds, by a timeout. The follower's acknowledgement ends a successful one. |
| A snapshot's configuration includes its receiver | `restore` | Holds. Snapshots for followers are taken on demand. |
| `ForgetLeader` needs `ReadOnlySafe` | `Node.ForgetLeader` | Holds |
| An ID is used only once | `doc.go` | A removed ID never returns. A member with an empty disk keeps its ID on purpose; see [controller-old-disk-rule.md](controller-old-disk-rule.md). |
| A running majority elects a leader | [A liveness bug](https://github.com/etcd-io/etcd/pull/12435) of changes that take effect when applied | **Did not hold** if the leader failed while it announced the commit of a group change. Changed. |

`unannounced_change_test.go` reproduces two forms of the last. A promoted member that missed the commit cannot campaign, and refuses its vote if
its log is the longest. A removed member that alone learned of the commit exits, while the others still need its vote. Neither loses data.

We tried delaying the reply that tells a member of its removal until the commit index is durable. That changed nothing, because the member learns it from
the library's own append.

The fix is that every message between members carries the highest position that its sender knows to be committed. A member without a leader that has
that entry, and an unapplied group change, takes the position as its commit index. The library has no call for that, and a forged heartbeat would
name a leader. So the member creates a new `RawNode` from its durable state, which is what a crash with a valid marker does. A removed member takes no further part in Raft,
but repeats the position until a majority echoes it, for at most 1 s. Both tests now commit while the leader is down.

`spec/membership.pml` already lets a member campaign under any committed group in its log, but it checks no liveness. One case rests on argument alone.
A member can adopt a commit without the term that made it, and the library then acknowledges that index to a stale leader. That leader still commits nothing:
any majority includes a voter of the later term, which would have refused its vote if it had the stale entry.
If the removed member is cut off for that second too, the others still need the old leader; that is two failed members of four.

## A controller outage in the middle of a planned change

The review also found that such an outage stopped the partition. [provisional-service.md](provisional-service.md) has the fix.
