# A paused `restore` of a copy brought back deleted keys

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The operator repeated a `restore` that hung. The repetition completed, a client deleted a key, and the first command resumed and created it again.

## Cause

Each command read the marker once. Only a cluster that awaits its restore rejects later writes of one.

## Fix

The command holds a lock, checks the target again under it, and sends no write after the lock's deadline.

## Test

`TestOnlyTheRestoreWithTheLockWrites`.

## Cost

A repetition waits up to 20 s for a killed command's lock. An outage of over 15 s ends the command, whatever `--timeout` is.
