# One surviving zone can own every partition

## Found by

An independent test of zones, by a model.

## Symptom

That zone has three times its normal load for the whole outage.
Trigger: A zone fails while another is on probation, as after a cut between the two.

## Cause

The failover avoids the marked zone. `balanceSurvivors` then does nothing, because no node has a symptom and no partition is whole.

## Fix

A zone's loss ends the probation of another zone's nodes that have no symptom. A later mark stays, so a node that is slow under load causes no loop.

`balanceAfterZoneLoss` evens out the owners once a surviving zone has owned under three quarters of its share for 5 s. It runs before the repairs, which an overload can postpone, at the pace of a zone's return, and within the nodes' limits.
The threshold keeps an ordinary zone loss, whose failovers are even, free of further handovers.

## Test

`TestSurvivorsShareThePartitionsIfAZoneFailsDuringAProbation` and `TestSurvivorsOfAZoneShareThePartitionsWhileItsRepairLasts`.
