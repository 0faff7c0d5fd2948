# A learner that is slower than the writes

## Problem

A learner counts in no quorum, so nothing slowed the writes for it. If it stored less than the owner appended, it fell behind until the owner trimmed the
log, and then got another snapshot. Each chunk counted as progress, so the controller never gave up either. Equal disks suffice when the writes saturate them.

## Options

| Option | Verdict |
|---|---|
| Activate the learner while it is behind | Rejected on paper. The epoch change holds all writes until it has caught up. |
| Hold commits for the learner | Rejected on paper. It delays renewals, and a stalled learner stops the partition. |
| Only abandon the change | A repair under heavy writes would never end. |
| Refuse part of the heaviest clients' writes, and abandon what that cannot save | Chosen |

Each second the owner compares its appended bytes with those that the learner has stored. After [three seconds](bugs/too-slow-learner-limits-writes.md) in which the writes exceed three quarters of that, it
admits half of the learner's rate, by the [ranks](overload-fairness.md) of the write window. Renewals are exempt. The first snapshot is not measured, since its own rate
limit says nothing about the entries after it. A recovering member is treated alike from its second snapshot on.

A learner with under a quarter of the demanded rate gets no help, as it would be useless as a member. The controller then abandons the plan and
avoids that node for a while, because only a new lowest lag, or one of the first three snapshots, now counts as progress.

## Result

`epochkv verify --scenario slow-learner --short` offers 1,536 writes of 8 KiB a second, and the learner stores 8 MiB/s.

| | Move | Writes/s meanwhile | Other clients' p99 |
|---|---|---|---|
| Before | Not done after 18 s, when it was abandoned because a replica fell silent | | |
| After, seeds 1 and 2 | 8.9 and 9.0 s | 749 and 753 | 72 and 76 ms |

The simulator's `slow-learner` did not finish within a minute in 12 of 12 seeds before, and passes 160 of 160.

## What went wrong

- **The limit admitted half of its rate.** A round that overshot by one write lasted a whole further interval. The excess is now carried over.
- **The limit came and went.** A slow disk acknowledges a whole window at once, so some seconds showed no progress at all, and the owner took the learner for
  too slow. The first error had hidden this. The rate is now a moving average.
- **A member's short silence ended the move**, in three runs on a starved machine, and discarded the catch-up. The plan now waits for 2 s, without activating.
  Longer stalls still end it, as one did at a load average of 115.
- **A long log stopped its node.** It was one buffer, and replicas keep it for the learner too. It is now a list of 4 MiB buffers. On a busy machine,
  `BenchmarkLogGrowth` shows a longest append of 76 to 119 ms with one buffer, and 20 to 30 ms with the list.

## Limits

Renewals alone can outrun a learner, and so can, [except in a repair](bugs/repair-waits-for-a-quick-write.md), a disk whose every write takes over 200 ms. Such a change is abandoned and planned again.

[Credits](catch-up-credits.md) have since replaced the moving average and the steady intervals, and renewals count toward the limit.
