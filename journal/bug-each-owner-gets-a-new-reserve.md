# Each change of owner granted another reserve above the quota

## Found by

A review of the code, by a model.

## Symptom

After a handover, renewals could enlarge a full partition by another sixteenth.

## Cause

The end of the reserve belonged to one epoch.

## Fix

Every copy notes it when the partition reaches a quota, and keeps it until there is room.

## Test

`TestNewOwnerHasNoFurtherReserve`.

## Cost

None. A copy that has been loaded from a snapshot or split off since then still starts a new reserve.
