# Two invariants for repairs and drains

## Problem

Independent tests of 0.4.0 found four ways in which the controller's own moves put two copies into one zone, or left a copy missing for good:
[a cut](bugs/cut-moves-copies-into-the-failing-zone.md), [failed nodes that stay registered](bugs/dead-nodes-keep-zone-down.md), [a restart during a drain](bugs/drain-leaves-its-zone.md)
and [a disk that is too small](bugs/nearly-full-member-is-never-replaced.md). Placement always chose the best eligible node. But three separate rules made a working node ineligible, and none asked what placement would do without it.

## The invariants

1. No move of the controller's own makes one zone's loss stop a partition while a working node could prevent that.
2. Each missing copy is rebuilt once a node has room.

A node could prevent it if it has room, is not draining, and reaches the two members that stay. For a drain, so could a node that is restarting, because the draining member still holds its copy.
The first invariant wins where they conflict: a member that is only cut from its owner is not rebuilt in the owner's zone.

## Design

A node is ineligible only for a fault of its own. Everything else is a rank in one search, `findMember`.

| Before | Now |
|---|---|
| No node of a zone that is down or slow took a repair of that zone. | Each working one does. An owner that is cut from several nodes of a zone, and reaches none, tries that zone last. |
| A learner was excluded for 10 s after any abandoned plan. | It ranks last after three failures of its own, or one timeout, for 10 s, which doubles up to 160 s. Only balancing keeps the old rule. |
| Draining nodes had a second search, which a zone's repair lacked. | They rank between the eligible and the avoided nodes. |
| A drain took the best node of the moment. | It waits for up to 90 s for one that would keep the copies further apart. That covers a restart, and a second attempt across a cut. |
| A member that never stored its snapshot was not missing. | Its owner reports it, and it is. |

A repair never waits for a node that is down: a second copy in one zone is better than none, and the diversity is restored later.

## The check

`TestPlacementInvariantsHoldUnderRandomFaults` runs the real planner against model nodes: 3 to 9 in three zones, and 14 faults in each history. These are failures with and without a replacement, restarts of nodes and zones,
stalled disks, cuts between nodes and zones, full quotas, drains and new leaders. No node is removed. Each new plan is checked against the true state. The faults that last at the end then stay for ten minutes,
after which no repair, drain or restoration of diversity may be possible, and no remedy may be "wait" or "none needed". `-placement-seeds` sets the number of histories.

| Planner | Histories that fail |
|---|---|
| 0.4.0 | 24 of 60: 23 in the first invariant, and one in the second |
| With the design above | 4 of 300, in the second |
| With [the fix for those](bugs/hopeless-repairs-take-all-transfers.md) | None of 400. One had the remedy "wait" for a stalled owner whose replicas were cut, which is fixed too. |

Reading the search for this also showed that its early exit assumed eligible members. With a zone that had no eligible node, and over 16 emptier nodes elsewhere, it missed the right zone
(`TestRepairFindsItsZoneWhileAnotherHasNoEligibleNode`).

## Options that lost

These were rejected by reasoning, and not built.

- **Wait for a merely avoided node in repairs too.** A node whose transfers always fail would then hold up its zone's repairs for ever.
- **A timer for each draining partition.** Partitions take turns at the transfer limit, so an early short obstacle would use up the wait of a late one. The timer belongs to the node that is waited for, so one that failed long ago delays nothing.

## Costs and limits

- A drain can take 90 s longer, also after a change of the leader if a node of its zone has failed long ago. `status` reports `drain_blocked` meanwhile.
- The last working node of a zone that is down takes its copies, one at a time, up to 75% of its quota. That is slower than a repair on all other zones.
- A repair takes a link to be cut for up to a minute after it has recovered, and can leave its zone then.
- The model has no load, no snapshots, and copies of one size.
