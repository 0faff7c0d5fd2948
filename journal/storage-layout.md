# Storage layout

## Problem

A node holds tens of partitions, all in memory, and each takes small durable writes all the time. The disk must make them durable with
the fewest syncs, bound the time of a restart, and never turn damage into a wrong answer. `docs/internals/storage.md` has the formats.

## One log for the node, which is also the manifest

The disk that we measured completes about 25,000 durable writes a second in all, and a commit takes 0.12 ms with one log but 1.8 ms with
48 (`buffered-or-direct-log.md`). A log for each partition would spend that budget on nearly empty writes. So all partitions share one log,
and whatever arrives during a write forms the next one. There is no batching delay.

The state of a copy (its promise, its snapshot's name, its replay offset) is a record in the same log. A separate manifest would need
its own sync and an order between two files. In one log, any prefix is a consistent state, and a split is one atomic record.

A partition's snapshot is taken at its applied index, and the entries after that are appended again. The copy then needs nothing before
one offset. Partitions that pin the oldest segment are snapshotted once the log exceeds max(256 MiB, live bytes), which bounds both
the replay time and the snapshot bytes written for each log byte.

With 225 MB of leases, that rule spent half the disk's bandwidth and 7% of the state machine's time on snapshots. So while the disk
quota has room, the log may reach four times the data, up to 1 GiB. That makes snapshots 3.4 times rarer at that size, by
arithmetic; its gain in latency was not measured by itself. Such a log restarts in 1.4 s. The quota still counts the shorter log.

## Snapshots must not hold the disk

Under load, log writes stalled for 5 to 8 ms whenever a snapshot was synced. A C program reproduced it: three logs with durable
32 KiB writes, beside three writers of 16 MiB files at 50 MB/s each, on ext4 with `discard`. Two runs of 2.2 s:

| The files' writer | Log's p99.9, ms | The log's time in writes over 2 ms |
|---|---|---|
| None | 1.0, 2.6 | 0%, 1.3% |
| Sync after 4 MiB, remove the previous file (before) | 7.5, 7.7 | 8.9%, 10.2% |
| The same, without removals | 7.3, 7.5 | 7.7%, 8.2% |
| Sync after 256 KiB, with removals | 7.5, 8.1 | 2.3%, 2.9% |
| `sync_file_range` after 128 KiB, with removals | 8.7, 9.2 | 2.3%, 2.4% |
| The same, without removals | 1.1, 1.2 | 0%, 0.3% |
| `O_DIRECT`, with removals | 7.3, 7.8 | 2.5%, 2.5% |
| `O_DIRECT`, without removals | 0.9, 0.9 | 0%, 0% |

We had blamed only the sync. A removal discards the whole file in one request, and holds the disk as long. So snapshots are
written back after each chunk, and files are truncated in steps of 512 KiB before their removal. In two more runs, those steps took the p99.9
from 6.8 and 9.6 ms to 2.3 and 2.9 ms, and the longest write from 11 to 4 ms. They raised the p99 from 0.7 and 0.8 ms to 1.3 and 1.5 ms.
`O_DIRECT` took 100 ms of CPU for 110 MB, against 160 to 540. We kept the page cache, which needs no aligned chunks, and serves a restart.

## Frames own their sectors

| Option | For | Against |
|---|---|---|
| Pack records, and rewrite the last partial sector | No padding | A torn rewrite can destroy acknowledged records. After a power loss on all three nodes that is data loss. |
| Pad each write to 4 KiB (chosen) | A write touches no durable byte, and suits `O_DIRECT` | A lone 300-byte record takes 4 KiB |

The padding vanishes under load, when writes are large. At low load it makes the log on disk many times longer than its offsets say, so
truncation must be decided by `DiskBytes` and not by offsets. There is one checksum for a frame and none for a record: a frame is
acknowledged as a whole, and the disk worker computes the checksum, which keeps it off the event loop.

## Recycling without a header

Recycling a segment is one rename. The frames carry the sequence from the file's name, so all old frames become invalid at once.
Each frame also carries its predecessor's checksum. Otherwise a stored value could imitate a frame of the file's next use.

A commit never waits for a segment: if the next one is not ready, the current file grows. The first version kept four spare segments. But
every busy partition pins the oldest segment, so one round of snapshots releases most of the log at once, and all but four of those segments would have been
deleted and filled with zeros again. The limit is now 64.

## Telling loss from truncation

A log that lacks its oldest segment looks just like one that was truncated. So each frame records the oldest needed offset, and a segment is
recycled only after a frame that gives it up is durable. On an idle log that takes a frame with no records. The same field lets recovery
ignore whichever subset of released segments a power loss left behind, so removals need no directory sync.

Damage to the last frame cannot be told from a torn write. The marker covers that case: its offset is then beyond the log's end.

## Recovery

After a failed `fsync`, Linux marks the pages clean, and keeps showing their content. A restarted process would read records that the disk
lacks, sync without error, and acknowledge them. Recovery therefore reads with `O_DIRECT`. `vfs.Memory` reproduces this behavior, and
the tests inject an I/O error, a crash and a power loss at every disk operation, those of recovery included.

| Reading 1 GB | Time |
|---|---|
| `dd` with direct 32 MiB reads into one reused buffer (the roofline) | 0.47 s |
| One segment at a time | 2.9 to 3.4 s |
| 16 segments at a time | 0.48 to 0.87 s |

The sequential version was mostly waiting, not computing: the profile showed 26% of one core. The likely cause is the first touch of
fresh memory in a virtual machine, which `dd` avoids. We did not confirm that.

### Restart with much data

Recovery then held every segment in memory, spares included, which doubled or tripled a node's peak. The log is also the manifest, so
nothing can be replayed before its end is known. Recovery now reads it twice, three segments at a time. The first pass keeps only
the state records, while other goroutines load every snapshot file on the guess that it is in use. The second replays the entries,
with prefetching. Spare segments are renamed and reused, instead of removed and filled again.

`node.New` on four cores, with the snapshots in the page cache and other work on the disk. Each cell has all runs:

| | 1.5 GB of data, 2.7 GB of log | Peak RSS | 225 MB of data | Peak RSS |
|---|---|---|---|---|
| The whole log in memory | 2.6, 3.1, 3.2 s | 3.6 GB | 1.0, 1.4 s | 1.0 to 1.1 GB |
| Two passes | 2.9, 3.3, 3.4 s | 1.9 GB | 1.0, 1.2 s | 0.54 GB |
| Two passes, snapshots loaded during the first (chosen) | 2.8, 2.9, 3.1 s | 1.9 GB | 1.1, 1.2 s | 0.53 GB |

We expected the first version to be slow too, but its cost was memory: the second pass takes about as long as the page faults that it saves.
A quarter of the remaining CPU time is the first write to the records' memory.

`bench/tails usual records` on an otherwise idle guest, one run each, from the start of the process until three current copies:

| | Before | After |
|---|---|---|
| 225 MB, 1.0 GiB of log files | 1.59 s, 1,487 MiB | 1.37 s, 456 MiB |
| 1.5 GB, 1.9 to 2.0 GiB of log files | 2.62 s, 3,548 MiB | 2.42 s, 1,937 MiB |

A start after a reboot, which reads the snapshots from the disk too, was not measured.
