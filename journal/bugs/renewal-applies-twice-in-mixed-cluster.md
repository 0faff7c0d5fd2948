# At a quota, a renewal applies twice in a mixed cluster

## Found by

An independent test of backup, restore and upgrades, by a model.

## Symptom

After its partition had moved to a node of 0.1.0, the repetition of a renewal with an idempotency key overwrote a later value.

## Cause

At a quota, the outcome went into the lease's record of recent renewals, which 0.1.0 does not read.

## Fix

Below cluster version 2, the renewal gets the ordinary record.

## Test

`TestRenewalAtTheQuotaHasAnOrdinaryOutcomeAtClusterVersion1`.

## Cost

Until the upgrade from 0.1.0 is complete, such renewals can take a node further above its quota.

## Outcome

The case of earlier releases has ended: no node serves beside one of 0.2.0 or earlier. See [the oldest supported release](../oldest-supported-release.md).
