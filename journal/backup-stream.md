# A backup's snapshot as a stream

## The problem

If writes outrun the watch history, a backup reads a snapshot in key order. The owner kept every record that was replaced ahead of the reader, in memory, and [dropped the snapshot](bugs/backup-snapshot-exceeds-quota.md)
beyond its quota. That was also a second copy-on-write mechanism beside the cursor of local snapshots.

## Options

| Option | Verdict |
|---|---|
| Send replaced records first | Needs no memory for a reader that is faster than the writers, but does not help a slower one. |
| Write the whole snapshot to a file, and serve that | Rejected on paper. It needs the partition's size on disk even without writes, and fails near the disk quota, where memory would have sufficed. |
| List the keys that changed during the last pass, until few remain | Rejected on paper. It never ends if the writers are faster. |
| **Stream the ordinary cursor, which sends replaced records first, and let those overflow to a file** | Chosen |

A page is one chunk of the cursor, in no order, and its position is an opaque token. The command of 0.3.0 already collects records by key and returns that field unread.
The file stays temporary, because recovery then preloaded every complete snapshot, and would have held the partition twice after a crash in a backup.
It takes only the part of the disk quota that the log and the snapshots cannot need. Without that, the earlier bound on memory applies.

In `TestBackupReadSurvivesOverwritesBeyondTheOwnersMemory`, 68 MiB are replaced between two pages under a quota of 1 MiB, and every old value arrives. Nothing was timed.
The command itself still holds one partition in memory.

## The failover that waits for a snapshot

`TestFailoverIsBoundedIfASurvivorNeedsALargeSnapshot` remains an expected failure. A write needs two disks, and the second lacks the data. It could store only the new entries meanwhile.
But if the advanced survivor's disk were then lost, the acknowledged state would be in no single copy: the returning owner would have its start, and that replica its end.
Seals would have to choose and join two logs. That changes a safety rule, for a case that splits already limit to partitions with one very large tag.
