# After a majority loss, a completed restore was awaited again

## Found by

An independent test of the operator's commands, by a model.

## Symptom

The surviving controller member had been down during the restore. Restarted nodes served no client, and the `restore` that `status` advised brought back a deleted key.

## Cause

Only the controller stored the phase of a restore, and no report showed it.

## Fix

A node logs each new phase, never returns to an earlier one, and reports its state. The leader commits a reported phase, checksum or longer lease delay that it lacks.
After a majority loss, it first collects reports for 2 s.

A restore's version floor also changed unverified records, which verified them. It is now rejected beside such a record.

## Test

`TestLostRestoreStateIsRecoveredFromAReport`, `TestCompletedRestoreOutlastsARestartAndARollbackOfTheController`, `TestVersionFloorVerifiesNoRecord`.

## Cost

One field in the reports and checkpoints of a restored cluster. A recovered lease delay starts again.

## What failed

Nothing.
