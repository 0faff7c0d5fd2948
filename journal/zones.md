# Zones: placement, repair and the return

## The problem

Fleets run in three zones, and the store knew only racks. With zones given as racks, 48 simulated nodes failed over in 0.54 s, but:

- After 30 s the survivors rebuilt every partition, whatever their memory. The longer delay needs *more* than a third of the nodes to be silent.
- The zone's return raised the pairs of nodes that exchange messages from 191 to 318 for good. Doubling and halving the cluster raised them to 353.
- Up to 40 of a zone's 42 partitions returned within one second.

[The health view](health-view.md) covers zones that are slow and not dead.

## Where the zone is stored

The zone is in the replicated `NodeInfo`, because a new leader must know the zone of a dead node, and nodes need their peers' for their baselines.
A controller of 0.3.0 drops it, so it is stored only from cluster version 4 on. Every report repeats it, and the leader records any difference. An upgrade and the flag therefore need one restart, not two.

**A node without a zone shares none.** The first version took the empty name for one more zone. During a rolling restart that adds the flag, the unlabeled majority would then have been moved to the first labeled nodes.

The option of `safe-to-stop` is `--whole-zone`. Every flag has a variable, so in a pod with `EPOCHKV_ZONE`, a flag `--zone` would have made the `preStop` hook check the whole zone.
The harness passes the zone in that variable, which 0.3.0 ignores, so both releases run the same scenario.

## Few peers

Placement chose the emptiest node, and only then an existing peer. Consecutive copies of one set of members therefore went to different nodes.
Now any node below its even share competes, by a cost that is concave in the partitions that each pair shares: 2 for the pair, plus the square root of that number.
A node with too many peers also exchanges copies with another node, which leaves all counts as they are.

The table has the pairs of 48 nodes with 512 partitions in `TestPlacementReturnsToFewPeersAndEvenFailovers`, which start at 192. The steps follow each other. In parentheses are the copies that the return moved.

| Design | After one zone's repair and return (512 needed) | After three | From 96 nodes (768) | From 45 nodes |
|---|---|---|---|---|
| The emptiest node, with the new cost as a tie-breaker | 212 (562) | 223 | 327 (768) | 298 (96) |
| Any node below its share | 239 (557) | 172 | 132 (768) | 162 (96) |
| With exchanges above 10 peers | 171 (662) | 146 | 144 (860) | 129 (174) |
| **With exchanges above 12 peers** | 189 (629) | 156 | 187 (778) | 173 (134) |

A limit of 10 ends at 5.3 peers for each node, from 8. That would lengthen a repair, because only peers can send a dead node's copies, and it moves the most data. A limit of 12 keeps about the initial number.
The first three rows still had the rule for owners that is described below. These are results of the pure model, where all moves of a kind are planned at once. We did not measure the throughput or the repair time for these layouts.

We considered storing each repaired copy's former node, to undo a repair exactly. That needs replicated state, and does nothing for a resize.

## Owners after a loss

We expected that owner balancing after a return would concentrate a node's partitions on few sets of members, so that the next loss would overload their nodes.
[A rule against that](zones/owner-concentration.patch) gained nothing: the busiest survivor owned 17 to 19 partitions with it and without it, where 16 is even. It was removed.
The failover's preference for the replica that owns less does the work.

A returning zone gets a thirtieth of all partitions a second, so 3 of 128 in the peak scenarios. At first this pace applied to all balancing. The balancing of a new load was then still
running when a fault began, and some partitions moved twice. It now applies only while a zone owns under three quarters of its share.

## Repair

Nodes report their quotas and usage, and owners the memory of each partition. The model subtracts what a node is receiving, and what the leader has only proposed.
The first version lacked the latter, and two passes of one round filled the same node: 27 copies at a quota of 26.

A zone's copies stop at 75% of a quota, so that the survivors can still grow and no alert fires. Without a node that has space, a partition stays on two copies.
The fixed pace is gone. Each node takes two transfers, one while it reports a delay, and for a zone's repair one, or none while it is overloaded. The nodes pace the bytes themselves.
A tenth of 1,000 model nodes is now repaired in 2.1 s instead of 8.5 s. Its 1,225 changes of epoch are as much closer together, which [the old pace](balancing.md#the-pace-of-a-repair) was meant to prevent.
The short `rack-loss` then had a p99 of 6.4 ms in its repair, and 5.4 ms before it, in one run. The full form was not run.

The rate of those epochs still has a bound, which a review had missed: a round starts at most two transfers for each owner, and rounds are 200 ms apart. So a node has at most two partitions in a repair's change
at once, and ten in a second. `TestOwnerBeginsAtMostTenRepairEpochsInASecond` checks that with instant transfers. The owner stays, so no client needs a new route.

## Could the cluster lose a zone?

CPU time alone cannot answer that: nodes are 100% busy from under half of their capacity on, because batches shrink with the load. For the same reason a linear projection is an upper bound, so it can prove a `yes`.
Above that, the leader uses the highest rate that a node has served without delay, and the rate of its last overload. Between the two it says `unknown`. We preferred that to a flag for the capacity, which would go stale.

## Kubernetes

kube-apiserver 1.34.3 accepted both manifests with strict validation. With four machines in the zones a, a, b and c, kube-scheduler put pods of each template in a, b and c.
The pods got their zone's label only with the feature gate `PodTopologyLabelsAdmission`. No kubelet ran, so no container has started.

## The leader's cost

`BenchmarkScale` at 1,000 nodes, one run each on a busy machine:

| Phase | 0.3.0: leader's time, bytes sent | Now |
|---|---|---|
| Start | 422 ms, 1,641 KB | 303 ms, 3,070 KB |
| Idle for 10 s | 415 ms, 198 KB | 571 ms, 310 KB |
| Failover of a tenth | 133 ms, 269 KB | 160 ms, 485 KB |
| Its repair | 2,697 ms, 4,164 KB | 1,383 ms, 4,003 KB |

Node IDs and revisions are now random, so each takes 5 bytes or more instead of 1 to 3, and [the recovery of the controller](controller-recovery.md) needs that. In the profile, a third of the leader's time reconciles
the partitions of each report, mostly without a change, and no single function in it stands out. An idle leader takes 6% of a core and 31 KB a second, so we changed nothing.
