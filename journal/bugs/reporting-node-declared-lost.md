# A node that still reports could be declared lost

## Found by

An independent test, by a model, from the code.

## Symptom

`node remove --lost` accepted a running node whose disk was stalled, or that did not receive the controller's messages. `status` shows the latter as `up`.

## Cause

`checkLosable` asked whether the node can own an epoch, and not whether it runs.

## Fix

It rejects every node with a recent report, unless all of its peers cannot reach it. A `silent` node is still accepted: a node that has just died has that state too, until its peers report it.

## Test

`TestNodeThatStillReportsIsNotLost`

## Cost

The operator must stop a node with a stalled disk before declaring it lost.
