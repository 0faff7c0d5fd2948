# A backup can lose its snapshot

## Found by

A review of the project's own records, by a model.

## Symptom

The backup of a partition fails.
Trigger: The partition is overwritten faster than it is read, and its owner has neither disk nor memory quota to spare.

## Cause

The owner must keep each record that is replaced ahead of the reader, in a file or in memory, and drops the snapshot if neither has room.

## Fix

**Open.** None is proposed.

## Test

`TestBackupReadSurvivesOverwritesBeyondBothQuotas` is an expected failure. [The journal](../backup-stream.md) has the design.
