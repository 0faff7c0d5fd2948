# Epoch changes on disks whose writes take seconds

## The problem

The controller superseded an epoch after 2 s without progress, and doubled that only after a lost attempt. On slow disks a step takes longer, so the first attempt was wasted.
[A longer first timeout](bugs/slow-log-write-repeats-a-failover.md) had lost, because it delays every failover that meets an obstacle which no report shows.

## The design

Each node reports the duration of its last write, or the age of the running one. The timeout of a step grows by four times that figure for the slowest disk of the fastest quorum, up to the earlier limit of 8 s.
A cluster with fast disks keeps its 2 s.

These are simulated failovers of one partition, with one or both survivors slow: 8 runs for each cell. The latencies are random around their mean.

| Mean write | Before: runs with a lost epoch; time, s | The median of three small writes | **The last write** |
|---|---|---|---|
| 1.2 s | 2; 2.2 to 7.0 | 0; 2.2 to 5.9 | 0; 2.2 to 5.9 |
| 1.8 s | 7; 4.3 to 14.8 | 2; 3.6 to 11.6 | 0; 3.6 to 11.0 |
| 2.3 s | 6; 6.4 to 13.6 | 3; 4.4 to 16.1 | 0; 4.4 to 12.7 |

The median, which the catch-up already had, follows an idle node's disk too late: such a node writes only every 4 to 8 s.

## What remains

- **A failover is a chain of up to six writes:** the promise on the new owner and on the replica, and the start entry, each behind a running write. At 2 s each, that exceeds 10 s without any timeout.
  Only fewer durable steps would shorten it, and each is a safety rule.
- **A controller leader with a slow disk yielded in the end,** until [its followers told it whether they reach a majority](bugs/needed-slow-leader-yields.md).
- **A repair onto a disk whose writes take over 2 s is abandoned.** That disk counts as stalled, and is reported. [Waiting for it](catch-up-credits.md#what-failed) ended 1 of 8 repairs, and each attempt holds the partition's requests.
  Every other node is tried first, so this matters only if the slow one is the last spare.
