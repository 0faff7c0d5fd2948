# The verdicts on slow nodes are too coarse

## Found by

A review of the project's own records, by a model.

## Symptom

A healthy node loses its partitions with its zone. A node that is slow only under load regains all its partitions after each probation.
Trigger: Two zones of two nodes each have a slow node, or a node stays slow.

## Cause

With one slow node in each, three of the four links between two zones of two nodes are bad, which blamed a zone. The return after a probation ended within 20 s, whatever load the node had failed at before.

## Fix

A node whose links are all bad, while at least half of its zone's nodes have mostly good ones, is an outlier in its zone. Its links are no evidence against a zone or another node. So the two slow nodes are marked, and no other.

A node whose own delay returns within an hour of a probation gets half of the partitions that it then owned at the former pace. The limit then grows as a straggler's does, at half the speed for each relapse.
It must grow, since only more load can show that the node has recovered. A zone's bad links cause no such limit. A new leader does not learn of it during the probation.

## Test

`TestHealthyNodeKeepsItsPartitionsBesideSlowNodesInTwoZones`, `TestNodesWithLossyLinksInTwoZonesAreMarkedAlone` and `TestNodeThatIsSlowOnlyUnderLoadNeverRegainsAllItsPartitions`.
`TestSlowNodeReturnsGraduallyAndLaterAfterEachRelapse` had required the fast return after a relapse, and now requires each step of the slow one.
