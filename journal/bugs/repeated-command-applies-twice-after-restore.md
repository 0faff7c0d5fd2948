# A repeated command applied twice across a restore

## Found by

An independent test of the clients, by a model.

## Symptom

A `put --idempotency-key K --cluster-id OLD` applied, and another write replaced it. After a backup and a restore, its repetition brought the old value back, and exited 0.

## Cause

A backup holds no idempotency records, and the command followed the successor before its first attempt.

## Fix

A command with an idempotency key exits 5 if its `--cluster-id` names a replaced cluster.

A [Go program's repetition](go-repetition-after-restore.md), and [one that names no cluster](anonymous-repetition-after-restore.md), have their own fixes.

## Test

`TestRepeatedCommandThatNamesAReplacedClusterIsUnknown`.

## Cost

After a restore, a script that uses both flags needs the new cluster ID.
