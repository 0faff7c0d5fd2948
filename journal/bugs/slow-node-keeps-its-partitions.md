# A slow node can delay a busy cluster for long

## Found by

The runs at full size, and the full form of `verify --scenario slow-node`, by a model.

## Symptom

A node that lost half of its CPU time in short bursts kept its partitions, and the read p99 stayed at six times the calm one. On a busy cluster, a node that had recovered stayed marked.

## Cause

The controller compared the nodes' longest delays, which short bursts hardly raise, and which are high on all busy nodes. Any delay of 40 ms restarted a probation.

## Fix

It [also compares their mean delays](../bursts-of-steal-time.md), and a delay that most nodes have restarts no probation.

## Test

The simulator's `slow-node-bursts`, `TestExcessMeanDelayMovesHalfAndThenAllPartitions` and `TestDelayThatAllNodesHaveRestartsNoProbation`.
The full scenario stays an expected failure, for [its phase in which all nodes are slow](longer-path-closes-the-window.md).
