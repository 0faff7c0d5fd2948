# SIGHUP left the temporary file of `backup`

## Found by

An independent test of backup, restore and upgrades, by a model.

## Symptom

A closed terminal left a partial file beside the backup.

## Cause

Only SIGINT and SIGTERM cancelled the command.

## Fix

Every terminating signal that is not ignored does.

## Test

`TestHangupLeavesNoTemporaryBackup`.

## Cost

None.
