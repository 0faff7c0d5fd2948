# Two concurrent drains left two working nodes

## Found by

An independent test of the operator's tools, by a model.

## Symptom

With one of five nodes down, both were accepted.

## Cause

The check counted a node whose drain was proposed but not applied.

## Fix

A call that depends on such a node waits for the commit.

## Test

`TestSecondOfTwoConcurrentDrainsCountsOnlyWorkingNodes`

## Cost

None.
