# A backup can lose its snapshot

## Found by

A review of the project's own records, by a model.

## Symptom

The backup of a partition fails.
Trigger: The partition is overwritten faster than it is read, and its owner has neither disk nor memory quota to spare.

## Cause

The owner must keep each record that is replaced ahead of the reader, in a file or in memory, and drops the snapshot if neither has room.

## Fix

**Open.** A backup must have each tag at one moment, and one tag can fill a partition. Once a write replaces a record that the reader lacks, the old value needs room, or the write must wait.
The backup fails with an error and keeps the previous file, which is the least harmful of the three. These options were compared by reasoning:

| Option | Objection |
|---|---|
| Hold back writes while the snapshot has no room | A slow or paused `backup` would stop renewals, and end leases. |
| List twice, and accept each tag whose keys and versions are equal | It is wrong: both passes can miss a value that transactions move between two keys. It also never ends for a busy tag. |
| Keep old values only for keys with a tag | A key `a` shares its transactions with `{a}b`, so every key has a tag. |
| Read a replica | It applies the same writes, under the same quotas. |

## Test

`TestBackupReadSurvivesOverwritesBeyondBothQuotas` is an expected failure. [The journal](../backup-stream.md) has the design.
