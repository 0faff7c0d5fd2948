# Failed nodes without copies keep their zone down

## Found by

An independent test of the core, by a model.

## Symptom

A repair puts two copies into one zone, whose loss then stops partitions. Or partitions stay on two copies beside an idle node.
Trigger: Most of a zone's registered nodes have failed, at any distance in time, and nobody has removed them.

## Cause

`holdsForMostOf` counts silent nodes that hold no copy. No node of an impaired zone may take a repair, and such a zone suspends balancing.

## Fix

**Open.** Proposed: Ignore those nodes, and prefer a working node of a zone that is down to a second copy in another.

## Test

`TestSecondRepairInAZoneUsesItsWorkingNode`, `TestSecondReplacementOfAZonesOnlyNodeGetsItsCopies` are expected failures.
