# Storage layout

## Problem

A node holds tens of partitions, all in memory, and each takes small durable writes all the time. The disk must make them durable with
the fewest syncs, bound the time of a restart, and never turn damage into a wrong answer. `docs/storage.md` has the formats.

## One log for the node, which is also the manifest

The disk that we measured completes about 25,000 durable writes a second in all, and a commit takes 0.12 ms with one log but 1.8 ms with
48 (`buffered-or-direct-log.md`). A log for each partition would spend that budget on nearly empty writes. So all partitions share one log,
and whatever arrives during a write forms the next one. There is no batching delay.

The state of a copy (its promise, its snapshot's name, its replay offset) is a record in the same log. A separate manifest would need
its own sync and an order between two files. In one log, any prefix is a consistent state, and a split is one atomic record.

A partition's snapshot is taken at its applied index, and the entries after that are appended again. The copy then needs nothing before
one offset. Partitions that pin the oldest segment are snapshotted once the log exceeds max(256 MiB, live bytes), which bounds both
the replay time and the snapshot bytes written for each log byte.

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
| 16 segments at a time (chosen) | 0.48 to 0.87 s |

The sequential version was mostly waiting, not computing: the profile showed 26% of one core. The likely cause is the first touch of
fresh memory in a virtual machine, which `dd` avoids. We did not confirm that.
