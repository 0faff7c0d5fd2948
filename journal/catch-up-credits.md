# Catch-up as background work, paced by credits

## The problem

A follower that was behind got its whole backlog as members' messages, which precede every request. Only a restarted member had a shared window.
In [the simulator at peak](simulated-peak.md), the end of a cut of 30 s between two zones therefore failed thousands of calls, and failed over healthy owners.
A slow learner had five thresholds and an exception of its own, and [renewals could outrun it](bugs/renewals-outrun-a-learner.md).

The measure is `TestPeakCutZone -full -slowdown 30 -handshakes 0.02`, seed 1: 432 workers and about 288,000 calls. Handshakes are nearly free, so that only the catch-up counts.

## Options

| Design | Failed calls | Longest renewal, read | Needless failovers |
|---|---|---|---|
| Before | 6,438 | 2.25, 2.58 s | 13 |
| Credits, with a share that is unlimited until the node counts as overloaded | 8,459 | 1.61, 2.00 s | 0 |
| **Credits, with a share that follows the queue delay, and a cost for each entry** | 0 | 0.21, 0.24 s | 0 |

The second failed because an overload is declared after 300 ms of queueing, and the burst has done its harm by then. It also charged by bytes, which
underestimates entries without a value sixfold. The two corrections were not measured apart. The catch-up now takes about 5 s.

`TestCatchUpAfterACutAtPeakDelaysNoCall` is the short form. On three seeds, its p99 fell from 707 ms to between 127 and 154 ms.

## The design

- **The share** of the CPU time starts at a tenth of a core, grows by an eighth in each tick with work, and halves when a request has queued for 8 ms. So a wrong estimate of a cost only moves the minimum.
- **The allowance.** A follower that is behind must take the new writes too, and at peak load those alone can exceed a tenth of a core. As background work it would never catch up.
  So it always gets 5/4 of what its owner appends, and only the rest waits for the share. That also keeps the log that accumulates during a snapshot below the snapshot's size.
- **Two credits.** One number cannot serve both purposes: a busy follower must refuse backlog but not the allowance, and a slow disk must bound both.
  Snapshots already had a window in chunks, so `SnapshotReply.window_bytes` was not needed.
- **No credit is ever 0,** so an owner never has to ask for one, and a lost reply does no harm. A follower of 0.3.0 grants none, and gets the earlier 1 MiB for each round trip.
- **Who is needed.** A member is background work only while the others have a quorum and commit. Judging that by their lag would make all catch-up urgent in an overload, so it takes 500 ms without any commit.
- **Renewals** count toward a slow learner's write limit while their lease has over half of its TTL left. That halves their rate at most, and ends no lease.

Gone are the moving average, the count of slow intervals, the count of steady intervals with its three indexes, and the window for restarted members.
The count of constants has not fallen: four went, and the credits and the share have fifteen.

## What stays

Credits stop an owner from sending, but not its clients from writing. If a learner's disk is slower than the writes, something must reject some, so `writeThrottle` stays.
Holding commits for the learner would have reused the write window instead. On paper it delays the light clients by 200 ms or more, and a stalled learner stops the partition.

The owner still gives up on a learner with under a quarter of the rate. So a repair ends under any load that the new disk can store, and up to four times that, but not on any disk.

## What failed

- **A window from the measured throughput alone** stayed small on a disk whose writes take a second, since each step of its growth takes a write. It now has a minimum that grows with the latency.
  With a window of four writes, 2 of 24 such repairs still met a stall twice, and were too late. With eight, 48 of 48 ended.
- **A cap on the allowance** of two appends let a healthy replica fall far behind in a burst of writes. It now halves every 100 ms instead.
- **The first interval of a slow learner counted the last chunks of its snapshot,** and limited the writes needlessly in 6 of 30 seeds of `too-slow-learner`. We first blamed acknowledgements in bursts.
  Intervals now also end at an acknowledgement, which by itself changed little.
- **Progress was a new lowest lag in entries.** Beside many small entries, a learner that gained 36 KB a second seemed to lose, and 2 of 9 further seeds abandoned its repair. It now counts bytes.
- **Scaling the stall timeout** to four times the disk's latency ([patch](catch-up-credits/scaled-stall-timeout.patch)) let 1 of 8 repairs end on a disk whose writes take 3 s, within two minutes.
  The others never caught up, or met longer writes. That one needed four epoch changes, each of which holds the partition's requests. The node thus has no timeout that is worth scaling:
  such a disk should be reported and replaced. `TestRepairEndsOnALearnerWhoseWritesTakeSeveralSeconds` stays an expected failure.

[A zone's return on separate machines](zone-return.md) has since corrected the costs, the signal that halves the share, and the trigger of the write limit.
