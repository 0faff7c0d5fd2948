# A backup of a half-restored copy succeeded

## Found by

An independent test of backup, restore and upgrades, by a model.

## Symptom

A backup that began shortly before a test copy's restore ended had 194,355 of 200,000 records, and exited 0.

## Cause

It looked for the restore's marker key only when it reached that key's partition.

## Fix

It also reads the marker before the first partition.

## Test

`TestBackupFailsIfARestoreCompletesWhileItRuns`.

## Cost

One read for each backup.
