# A catch-up between regions ran at 33 KB/s on idle links

## Found by

An independent test of [the catch-up's rate](../zone-at-a-packet-limit.md), by a model. No release has it.

## Symptom

With 23 ms each way and a jitter of up to 20 ms, a restarted replica needed 122 s for 4 MB of small writes, instead of 4 to 6 s. With a jitter of 10 ms it needed 5 to 47 s.

## Cause

The rate's constants assumed a round trip under 20 ms, in three ways:

1. A follower got 20 ms of the rate in each round trip. Above 40 ms it so used under half of the rate, which counts as a lack of demand unless the links are calm. Jitter kept them from being calm.
2. A follower grants only one entry while it has a debt, which each burst causes. So a larger burst passes only in every second or third round trip.
3. Jitter raised an interval's mean by over 10 ms, which counts as a queue on a node that has just started and has not yet learned the usual delay.

## Fix

A burst covers twice the node's longest base round trip, and the part beyond 20 ms may be owed. The thresholds of a queue are at least the best link's base round trip for the shortest sample, and half of it for the mean.
Nothing changes while all base round trips are under 10 ms. The case now takes 4.6 s in three runs, 3.1 and 4.6 s with a jitter of 10 ms, and 2.1 s without jitter.

The first attempt had only the larger burst and the threshold of the shortest sample. It passed a model of the sender, and took 37 s on real processes. A trace of both nodes' rates showed causes 2 and 3.

The costs follow from the formulas, and were not measured. On a long path the catch-up can add half a round trip of delay before it yields. One distant peer enlarges the bursts to the near ones too, though not their rate.
A queue that never empties raises the base by 0.5 ms a second, and so the thresholds after about 40 s. A jitter far above the base round trip can still count as a queue.

## Test

`TestCatchUpSpeedsUpOnLongIdlePathsWithJitter` models the follower. 21 of its 40 cases failed before the fix.
