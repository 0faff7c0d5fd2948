# Failover to a lagging survivor

## Problem

Three nodes hold 3 GB each in 32 partitions, in values of 2 KB. One is paused for 3 s and misses 200 MB. Half a second after it
resumes, another is killed. Writes then waited up to 27 s, and the controller superseded 140 epochs. There were four causes:

- A node kept 128 MiB of log for followers, in memory. Whoever had missed more needed a snapshot of every partition.
- A transfer had one chunk of 128 KiB in flight. The receiver decoded each in its turn, and wrote all files on one worker.
- Four transfers ran at a time. The partitions behind them reported no progress, so their epochs were superseded after 2 s.
- A superseded owner ranked last, even behind a member that lacked its log. That member stalled, and was superseded too.

The fault tests missed this. Their lagging replicas were 1 s behind under a light load, and the simulator's snapshots took milliseconds.

## Options

| Option | Verdict |
|---|---|
| More log in memory | Rejected on paper. It moves the limit, and every node must reserve the memory. |
| Commit on one copy, or on a log with a gap, until the other has caught up | Rejected on paper. Both change the quorum rules. |
| Write trimmed entries to a file for each partition | Rejected on paper. It doubles the writes while a member is down. |
| Read trimmed entries back from the write-ahead log | Chosen |

**The archive.** Of trimmed entries, a copy remembers only the last position of each epoch, and one log offset for each segment.
The disk also holds entries that were truncated later; an entry is sent only if its epoch is the remembered one for its index.
All partitions share each read of a segment, and reading pauses while a peer has half a segment unacknowledged. A healthy copy has
no archive. An archive is dropped once it exceeds the partition's data, since a snapshot is then shorter.

**Snapshots.** A transfer has 8 chunks in flight, and the receiver decodes and writes them on one of 8 workers. The receiver announces
the window, so one of release 0.1.0 gets single chunks. A transfer without which a partition cannot commit is *urgent*, and preempts all
others on both nodes. A partition that waits behind others reports their progress as its own.

**Ranking.** A member that lacks over 2,000 entries, or any that are no longer in memory, ranks behind a superseded owner.

No quorum rule changed: the follower receives the same appends as before, so the models are unchanged.

## Results

The longest wait in the case above, on a 32-core machine with a load average of about 30 and one disk for all nodes. Each row adds to
the first. All but the last are single runs.

| Build | Longest wait | Superseded |
|---|---|---|
| Release 0.1.0 | 27.0 s | 140 |
| Ranking, shared progress and 8 urgent transfers | 24.4 s | 0 |
| Those, and the window | 11.4 s | 0 |
| Those, and 8 workers | 8.3 s | 0 |
| Those, the window and 8 workers | 4.4 s | 0 |
| All that, and the archive | 0.02 to 0.52 s in six runs | |

After 4 GB of missed writes the wait was 4.0 s, and `dd` wrote and synced 3 GB in 2.8 s. The sender's one thread is then 70% to 80% busy,
so a much faster disk would gain little. Without preemption, 7 of 12 seeds of the simulator's `lagging-survivor` took 8.7 to 9.6 s for
bytes that the disk stores in 5 s.

## What went wrong

- **Reordering the ranks was not enough.** The short fault run still superseded 16 epochs: its replica lacked under 2,000 entries of
  each partition, and so counted as equally advanced. Reports now carry the start of the log in memory.
- **The fault proxy limited the transfer.** The first full run took 7.2 s against 4.0 s for a plain copy. The proxy allocated a buffer
  for each read, and garbage collection took half of its processor time.
- **One run with the archive never resumed service**, and is not in the table. A deadlock in the reads was the first guess. In four
  repetitions on separate clusters, the paused processes all died within 50 ms of each other, as the shell that had started the runs in
  the background exited. In the foreground 16 of 16 passed, four at a time. The first run's logs were lost, so its cause is inferred.

## A silent member's report

The controller predicted a seal from each member's last report, however old. A replica that reported `recovering`, lost its link to
the controller and then caught up prevented every failover. A silent member that its peers reach is now assumed to be current, as one
that had never reported already was. That is safe, because the seal decides. After three epochs the controller waits for the last one,
and begins another only if its owner restarts or falls silent.

## Limits

- Reading the archive costs all that the node logged meanwhile, also for other partitions.
- A fetch could not transfer a snapshot. That is [fixed](bugs/new-owner-cannot-fetch-a-snapshot.md).

## A profile of the snapshot case

The full scenario's second case missed its limit of 1.5 times a plain copy, at first with 5.9 s against 3.2 s. These are single runs of
`epochkv verify --scenario lagging-survivor` on 32 cores that other work overloaded. Each row adds to the one before.

| Build | Outage | Plain copy | Load average |
|---|---|---|---|
| Unchanged | 5.3 s, 5.3 s | 4.2 s, 2.5 s | 54, 58 |
| A goroutine writes the bulk link, and the fault proxy pools buffers without a bound | 5.6 s | 3.4 s | 43 |
| Snapshots are written back and synced every 32 MiB | 4.5 s | 2.7 s | 39 |

The first run passed only because its plain copy was slow. A third unchanged run failed, and its figures were lost.

In `perf`, the sender's event loop used 0.90 of a core: 0.26 to encode records, 0.17 to queue them and 0.30 to write the socket.
The harness spent 1.2 cores on garbage collection. The first change cut those to 0.57 and 0.06 and gained nothing, so the guess that
the sender's thread is the only limit was wrong. Its 32 transfers ended in four groups of eight, 1.2 s apart, while the receiver's
eight workers used 1.4 cores. That suggests waits for the disk and the scheduler inside each window of 1 MiB; they were not measured.
Neither change was kept. The next experiment is a larger window, on an idle machine.

## The transfer by stage

A temporary build timed each stage, and stamped each chunk. On an 8-core guest the outage of 5.9 s was 0.52 s until the first urgent chunk, 5.2 s of transfers,
and 0.2 s until the last write. The first part is the failure detector's timeout: a killed process closes its sockets only after the kernel has freed its 3 GB.
Eight transfers of 94 MB ran at a time, and each took 1,283 ms:

| The receiver's worker | ms |
|---|---|
| Waits for a chunk (the remainder) | 514 |
| Waits for 355 write-backs | 361 |
| Waits for a thread, and for the iteration that ends its job | 136 and 56 |
| Decodes records and builds the index, page faults included | 119 |
| Writes and syncs the file | 71 and 26 |

The sender's loop was about three quarters busy, and the harness spent 0.64 of a core on garbage collection. No stage was saturated. Several had nearly the same
limit, which is why single changes had gained so little. Profiles could not show that; `ss` did, by showing where the 8 MiB in flight waited.

1. **In the proxy's socket**, 3 MB unsent. Servers [replace BBR](busy-node.md#bbr) on a local network, but the proxy did not, and BBR paced it at 0.65 to 1 GB/s.
2. **Then in the receiver's socket**, 2 to 3 MB unread. Its loop yielded its thread whenever it started a job, and then queued behind eight workers for four threads.

Single runs on 32 cores, at load averages from 34 to 100:

| Build | Outage | Plain copy |
|---|---|---|
| A: a goroutine writes the bulk link; the proxy pools its buffers; write-backs overlap with the next chunks, and are rarer | 4.7, 4.7 s | 3.5, 2.8 s |
| A, with a window of 16 | 4.2 s | 2.0 s |
| Only the proxy's pool, and no BBR in it | 5.5 s | 3.0 s |
| B: A, and no BBR in the proxy | 4.4 s | 2.6 s |
| C: B, and no yield to transfer jobs | 3.5 s | 2.9 s |
| C, with a window of 24 | 3.3 s | 3.6 s |
| **Kept:** B, on event loops that no longer yield at all since the log has its own thread | 3.7, 2.8, 2.7 s | 2.9, 2.6, 2.7 s |

That is 1.30, 1.08 and 1.01 times the copy, at load averages of 94, 58 and 34. By themselves, the pool cut the harness's garbage collection to under 0.05 of a core, and the overlap
cut the wait for write-backs from 361 to 196 ms, while syncs rose from 26 to 113 ms. With 16 times the intervals both together take about 25 ms. Only an urgent snapshot gets those,
because [short ones protect the log](storage-layout.md).

**The roofline.** The sender's loop needs 70 ms to encode, checksum and queue a partition, or 2.2 s for all. With the detection that makes 2.7 s, which the quietest run reached.
Going below it takes encoding on several threads. So a disk that copies 3 GB in under 1.8 s still fails the limit. The plain copy itself keeps the system's BBR: with Reno it took
2.0 and 2.2 s, against 3.3 and 2.6 s just afterwards.

**Wrong guesses.** A window of 32 alone changed little (5.6 against 6.7 s on a guest whose runs varied as much), and chunks of 512 KiB were faster on one guest and slower on another.
Huge pages cut the detection to 0.05 s, but alone shortened no outage (6.7 against 5.9 s). The 8-core guests were no quiet reference either: their plain copy took 9 to 17 s in all runs but one.
