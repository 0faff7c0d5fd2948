# Failed nodes without copies keep their zone down

## Found by

An independent test of the core, by a model.

## Symptom

A repair puts two copies into one zone, whose loss then stops partitions. Or partitions stay on two copies beside an idle node.
Trigger: Most of a zone's registered nodes have failed, at any distance in time, and nobody has removed them.

## Cause

`holdsForMostOf` counts silent nodes that hold no copy. No node of an impaired zone may take a repair, and such a zone suspends balancing.

## Fix

`IsInService` excludes a silent node without a copy from every majority and share: a zone's state, a mass failure, a returning zone, and the comparisons that find slow nodes, which three such nodes of nine had disabled.
A working node of a zone that is down [takes that zone's repairs](../placement-invariants.md).

## Test

`TestSecondRepairInAZoneUsesItsWorkingNode`, `TestSecondReplacementOfAZonesOnlyNodeGetsItsCopies`, `TestRepairInAZoneThatIsDownUsesItsWorkingNode` and `TestFailedNodesWithoutCopiesDoNotHideASlowNode`.
