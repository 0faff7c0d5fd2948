# A corrected zone leaves a sound region slow

## Found by

An independent test of zones, by a model.

## Symptom

For one to two hours, the region owns nothing, and partitions keep two copies in one zone.
Trigger: Zones are regions, and a node has run for seconds with the `--zone` of another region.

## Cause

`baselineTable` keeps the shortest round trip under the zone's name. The local one thus stays the baseline of the distant zone, whose links then count as degraded.

## Fix

The table keeps each peer's minimum with the zone under which it was measured, and derives the zones' baselines from those in each interval. A change of the zone discards the minimum.
So does the end of the peer's monitoring, because an operator can also replace the mislabeled node instead of restarting it. The last peer of a zone is the exception: without its minimum, a zone that returns with slow links would set its own baseline.

## Test

`TestPeerWithACorrectedZoneLeavesNoBaselineBehind` and `TestOnlyTheLastPeerOfAZoneLeavesItsBaselineBehind`.
