# A replica that is cut from its owner stays missing without a spare node

## Found by

A review of the controller, by a model. Only the controller's model cluster has shown it.

## Symptom

The partition has two current copies for as long as the cut lasts, although its third member reaches both others.

## Cause

The planner answers a missing member only with a replacement.

## Fix

None: the bug is open.

## Test

`TestHandoverReconnectsACutReplicaWithoutASpareNode`, an expected failure.

## What failed

A handover to the third member, after a cut of `RepairDelay`, passed this test and the controller's others. But with three nodes it gives that member every partition,
and balancing moves none back across a cut. In the simulator, with limited CPU time, goodput then fell from 2,000 to 1,080 calls a second, and p99 rose from 11 ms to 15 s.
The same cluster served all calls after the loss of a node. So the attempt was discarded. A bound on the load at the handover would not cover a later rise.

## Outcome

The test passes with the [health view](../health-view.md). The third member takes only as many partitions as it would own after the loss of a node, which needs no measurement of load. With three nodes, half of the partitions stay on two copies, where two thirds did.
That remainder is open: `TestThreeNodesWithOneCutLinkKeepThreeCopies` is an expected failure.
