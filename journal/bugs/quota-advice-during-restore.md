# `status` advised deleting keys from a cluster that awaits its restore

## Found by

An independent test of backup, restore and upgrades, by a model.

## Symptom

A backup did not fit into the new cluster, which rejects the advised deletes.

## Cause

The remedy for `over_quota` ignored the phase of the restore.

## Fix

In that phase it names only more nodes and a higher quota.

## Test

`TestQuotaRemedyOfAnAwaitedRestoreNeedsNoDelete`.

## Cost

None.
