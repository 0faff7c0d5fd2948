# Each change of owner granted another reserve above the quota

## Found by

A review of the code, by a model.

## Symptom

After a handover, renewals could enlarge a full partition by another sixteenth.

## Cause

The end of the reserve belonged to one epoch.

## Fix

Every copy notes it when the partition reaches a quota, and keeps it until there is room. A replica that lags notes it once it has caught up.

## Test

`TestNewOwnerHasNoFurtherReserve` and `TestReplicaThatCatchesUpAboveAQuotaHasTheReserve`.
`TestCopyThatLaggedOrIsNewHasNoFurtherReserve` is an expected failure.

## Cost

None. A copy that has been loaded from a snapshot, has lagged or was split off since then still starts a new reserve.

## What failed

At first a replica that lagged noted it too, from an outdated size. An independent test, by a model, found that it had no reserve as the owner.

## Outcome

Fixed from cluster version 4 on: the owner [logs the reserve](../disk-space-and-copies.md#stored-outcomes), and replicas no longer estimate it.
