# Reserved disk space, received snapshots, and the budget of outcomes

## A full disk

A log write that did not fit ended the process, unless it was small and the node had a reserve. Three simulated tests showed that, or a node that never recovered.

| Option | Verdict |
|---|---|
| Accept only what the segments have room for | Rejected on paper. A new node has a segment of 1 MiB, and would reject its first large writes. |
| A reserve from the first start | Not needed. A node with a small log has nothing to compact, so it can only wait. On tmpfs it also costs each test node 32 MiB of memory. |
| Repeat the write until it fits | [Tried before](bugs/reserve-and-snapshot-fill-a-small-disk.md): the unwritten records took the reserve. |
| **Repeat it, and accept only what fits into a segment or a quarter of a segment in the reserve** | Chosen, with a bound on uncommitted entries |

| Failing seeds | Before, of 60 | After, of 90 |
|---|---|---|
| `TestFullDiskHasRoomForUncommittedEntries` | 55 | 0 |
| `TestFullDiskEndsNoProcessWithoutAReserve` | 46 | 0 |
| `TestFullDiskEndsNoProcessThatCatchesUp` | 60 | 0 |

The first version left a node without space for good in 2 of 90 seeds of `TestFullDiskHasRoomForSnapshotsWithALargeHistory`. It had counted all spare segments, although one write goes
to one segment, and not the size of the entry that it admitted. Then 1 of 120 failed: a replica applies lazily, and its snapshot logged the unapplied entries again. It now applies them first, and 120 of 120 pass.

On real processes, three nodes on a shared tmpfs that was full for 10 s under load all resumed, with no violation. Those of 0.3.0 did too in three such runs, so only the simulator shows the difference.

## Write amplification

Short runs of the main job had written up to three times its values. We measured one node for 70 s at 120,000 renewals a second, whose values are 38 MB/s.

| Part | MB/s | Times the values |
|---|---|---|
| The log: values, keys, outcomes, headers, and about 4 MB/s of padding | 56 | 1.46 |
| Snapshots: 335 MB for each 900 MB of log | 21 | 0.55 |
| Both, from 20 s on | 77 | 2.0 |

The rest was the zeros of new segments: about 1.2 GB once, in the first 20 s. Segments are recycled afterwards. So nothing was changed: a longer log would save at most a quarter, and lengthen restarts.

## A received snapshot

A receiver built the new store beside the old one.

| Option | Verdict |
|---|---|
| Delete the old copy first | Rejected on paper. A copy counts in seals, so a failed owner would stop the partition. |
| Always write the file first, and load it afterwards | Rejected on paper. A failover that waits for a snapshot would wait for both in turn. |
| **Do that only if the memory quota has no room** | Chosen |

The receiver checks the records' hash without storing them, and installs a store that awaits its records, as the child of a split does. So no new state was needed.
In the test, a transfer of 1.52 MB had taken 1.59 MB of further memory, and now takes under a quarter of that. With the new path forced on, 600 seeds of `random` passed, with 1,917 snapshots.

Two issues remain. A failover to a replica that needs a snapshot lasts as long as the copy, since a write needs two disks.
A backup of a partition that is overwritten faster than it is read must keep the replaced records somewhere. Sending them first would help only a reader that is faster than the writers,
and a file for them needs reserved space of the partition's size. Neither was built.

## Stored outcomes

The reserve above a quota is now an entry of the log, and an item of snapshots. Replicas no longer estimate when it began, and no later owner gets another one.
Below cluster version 4 each new owner starts a reserve, which 0.3.0 avoided for replicas that were in sync.

One budget for all outcomes was worked out on paper, and not built:

- An outcome takes 24 bytes, and must outlive any late attempt of its write. An acknowledgement cannot drop it, so `acknowledged_sequence` saves nothing in the main job.
- It could drop the results of transactions early. That helps only above 2.4 MB of results a second on a node, and only the rare retry of such a transaction.
  It needs an index by client, removal from the middle of the queues, and a rule for a client's last write in each partition.
- A budget from the unused memory quota would only move the threshold, and needs one more signal from replicas.
- The outcomes of idempotency keys have no acknowledgement, and are promised for 10 minutes. A common budget changes only which write is rejected first.

So three tests of that known issue remained expected failures, until [a later design](outcome-budget.md).
