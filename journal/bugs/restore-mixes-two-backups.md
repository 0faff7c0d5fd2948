# A restore succeeded with values from another backup

## Found by

An independent test, by a model.

## Symptom

A restore was interrupted, all processes restarted, and the controller was recovered from the loss of its disks. A restore of a newer file then exited with 0, and up to 1,024 of 20,000 keys had the older file's value.

## Cause

A node logged the restore's state only at a new phase, and the checksum arrives within one. The controller did not announce it either: a node learned it with some other update, or never.
The second restore took each existing key for its own earlier write.

## Fix

The controller announces each change, and a node logs each. An owner serves no request of a restore before it has logged the checksum.
Nodes and the controller merge two states by their content, because a recovered controller repeats revisions. That also recovers a longer lease delay and further predecessors.

A marker key, as a test copy has, was rejected: it must be deleted before the completion, and a second file could begin between the two.

## Test

`TestBegunRestoreOutlastsARestartAndARollbackOfTheController` and `TestLostLeaseDelayOfABegunRestoreIsRecoveredFromAReport`.

## Cost

A checkpoint of each node for each command that states something new.
