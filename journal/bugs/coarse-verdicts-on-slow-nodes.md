# The verdicts on slow nodes are too coarse

## Found by

A review of the project's own records, by a model.

## Symptom

A healthy node loses its partitions with its zone. A node that is slow only under load regains all its partitions after each probation.
Trigger: Two zones of two nodes each have a slow node, or a node stays slow.

## Cause

The zone's case was seen once on real processes, and the controller's model shows it too. It was not traced. The return after a probation ends within 20 s, whatever load the node has failed at before.

## Fix

**Open.** None is proposed.

## Test

`TestHealthyNodeKeepsItsPartitionsBesideSlowNodesInTwoZones` is an expected failure. The probation has none. The journal has [the zone](../promise-record.md) and [the probation](../stragglers.md).
