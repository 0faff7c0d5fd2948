# A repeated command applied twice across a restore

## Found by

An independent test of the clients, by a model.

## Symptom

A `put --idempotency-key K --cluster-id OLD` applied, and another write replaced it. After a backup and a restore, its repetition brought the old value back, and exited 0.

## Cause

A backup holds no idempotency records, and the command followed the successor before its first attempt.

## Fix

A command with an idempotency key exits 5 if its `--cluster-id` names a replaced cluster.

A repetition that names no cluster, or comes from a Go program, still applies again: it equals a new write. The fix left to try is to carry the idempotency records in the backup, as outcomes that are unknown. It matters only if the backup is under 10 minutes old.

## Test

`TestRepeatedCommandThatNamesAReplacedClusterIsUnknown`. `TestRepetitionThatNamesNoClusterAppliesOnceAcrossARestore` is an expected failure.

## Cost

After a restore, a script that uses both flags needs the new cluster ID.
