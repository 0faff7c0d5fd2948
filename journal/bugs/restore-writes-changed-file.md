# A restore wrote records that its checksum had not covered

## Found by

A review of the restore command, by a model.

## Symptom

If the file was overwritten in place after the check, as by `cp`, the restore wrote the new bytes and succeeded.

## Cause

The file is read once for its checksum, and again for its records.

## Fix

Each 1 MiB block is compared with the hash of its first read before any of it is used.

## Test

`TestRestoreWritesNothingOfAFileThatHasChangedSinceItsCheck`.

## Cost

One hash for each block read.

## What failed

A second checksum at the end would come too late: a repeated restore keeps the keys that exist.
