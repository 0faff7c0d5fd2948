# A replica that is cut from its owner stays missing without a spare node

## Found by

A review of the controller, by a model. Only the controller's model cluster has shown it.

## Symptom

The partition has two current copies for as long as the cut lasts, although its third member reaches both others.

## Cause

The planner answers a missing member only with a replacement.

## Fix

The member that reaches both ends of the cut takes the partition. Beyond what it would own after the loss of a node, it does so only if the cluster has under 1,000 requests a second, or all of them would use under 40% of its CPU time.
It returns that excess at once if it has a delay, is overloaded or uses 80%, and then takes none for an hour. So a busy cluster of three nodes still keeps half of its partitions on two copies, and `status` says to repair the network or to add a node.

## Test

`TestHandoverReconnectsACutReplicaWithoutASpareNode`, `TestThreeNodesWithOneCutLinkKeepThreeCopies` and `TestMemberThatReachesBothEndsOfACutReturnsItsExcessUnderLoad`.
`TestMemberThatReachesBothEndsOfACutOwnsNoMoreThanAfterANodesLoss` had no load, and so contradicted the second. It now has 1,800 requests a second.

## What failed

A handover to the third member, after a cut of `RepairDelay`, passed this test and the controller's others. But with three nodes it gives that member every partition,
and balancing moves none back across a cut. In the simulator, with limited CPU time, goodput then fell from 2,000 to 1,080 calls a second, and p99 rose from 11 ms to 15 s.
The same cluster served all calls after the loss of a node. So the attempt was discarded. A bound on the load at the handover would not cover a later rise.

A fixed bound, at what the member would own after the loss of a node, needed no measurement of load. But it left half of the partitions of an idle cluster on two copies.
