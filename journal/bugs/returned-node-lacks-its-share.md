# `node-return` waited in vain for a third of the partitions

## Found by

A run of CI.

## Symptom

`verify --scenario node-return --seed 3664098812 --short` timed out after 2 minutes if it measured a capacity of 151,875. The seed and the number of trials select the keys.

## Cause

The wait was wrong. The reads are skewed, and the returning node had received the four hottest partitions. With 648 of 2,048 partitions it had
1.2 times the mean load, and balancing gives no node more than 1.1 times. It got the last 34 once the load had stopped.

## Fix

The scenario also accepts a node that serves at least the mean load, once it has received no partition for 10 s. Its measurement of the recovery still starts at the last handover.

## Test

That seed, and `TestNodeServesItsLoadShareFromTheMeanRateOn`.

## Cost

None.

## What failed

Three rules can still delay a return beyond 2 minutes. Each protects the clients, so they stay:

- An overloaded node gets no more partitions.
- A node that counts as slow waits for 30 s, and then needs 50 s for 682 partitions. A relapse doubles the wait.
- Abandoned handovers double the node's `BalanceDelay`, up to 80 s.

A later run of CI, beside other work, showed the second. The node had a delay of 179 ms before it was killed, counted as slow until 63 s after
its start, and had received 197 partitions at the timeout. So a late return is part of the scenario's expected failure, and a violation without
`--expect-known-issues`. A node that gets no partition, and has never counted as slow, is always one. The simulator's `node-return` requires the whole share.
A late failover in the full `rack-loss` is a known symptom, as its late calls were.
The other scenarios with a known issue have timeouts only in their set-up, and in their final check without load.

We later suspected that a node's own catch-up marks it as slow. Four returns on three shared cores, at 3,000 to 50,000 offered operations a second, marked no node,
not even one that refilled an empty disk. So the rule is unchanged.
