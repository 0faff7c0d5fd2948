# Nodes that had failed long ago delayed every repair to 300 s

## Found by

A model's review of the code.

## Symptom

Once over a third of the registered nodes had failed, one after another, each further repair waited ten times as long.

## Cause

`hasMassFailure` counted silent nodes whose copies had all been rebuilt.

## Fix

A silent node without a copy does not count.

## Test

`TestNodesThatFailedLongAgoDelayNoRepair`.

## Cost

None.
