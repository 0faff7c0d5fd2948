# A resumed restore left tokens below `--above-version`

## Found by

An independent test of the operator's tools, by a model.

## Symptom

An interrupted restore was repeated with the forgotten flag. It reported success, and 32,768 of 60,040 records stayed below that version.

## Cause

A restore kept each record of the earlier attempt, whatever its version.

## Fix

It writes such a record again. A lease is revoked and acquired again. One that expires during those steps, which at first failed the command,
is written from the backup.

## Test

`TestResumedRestoreRaisesTheRecordsOfTheEarlierAttempt` and `TestResumedRestoreRaisesALeaseThatEndsMeanwhile`.

## Cost

Two or three more requests for each such record.
