# One surviving zone can own every partition

## Found by

An independent test of zones, by a model.

## Symptom

That zone has three times its normal load for the whole outage.
Trigger: A zone fails while another is on probation, as after a cut between the two.

## Cause

The failover avoids the marked zone. `balanceSurvivors` then does nothing, because no node has a symptom and no partition is whole.

## Fix

**Open.** Proposed: End the probation of a zone without symptoms when another goes down, and balance partitions whose missing member is in that zone.

## Test

`TestSurvivorsShareThePartitionsIfAZoneFailsDuringAProbation` is an expected failure.
