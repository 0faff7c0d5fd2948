# A corrected zone leaves a sound region slow

## Found by

An independent test of zones, by a model.

## Symptom

For one to two hours, the region owns nothing, and partitions keep two copies in one zone.
Trigger: Zones are regions, and a node has run for seconds with the `--zone` of another region.

## Cause

`baselineTable` keeps the shortest round trip under the zone's name. The local one thus stays the baseline of the distant zone, whose links then count as degraded.

## Fix

**Open.** Proposed: Keep each peer's minimum with its zone, and discard it when that changes.

## Test

`TestPeerWithACorrectedZoneLeavesNoBaselineBehind` is an expected failure.
