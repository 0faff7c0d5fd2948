# Stored values passed for log frames, and a reboot then lost every partition

## Found by

An independent test of 0.4.0, by a model.

## Symptom

A client wrote values that contained frame headers with valid checksums. After a reboot of all nodes, each logged "write-ahead log is damaged" and marked its copies as partial.
No key of any tenant could be read until `accept-loss` or a restore, although no record was lost.

## Cause

A recycled segment keeps its old records. Recovery searches the sectors after the last valid frame for a later one, which would prove damage.
A frame needs only the segment's sequence and a checksum, and sequences counted from 1. Replication put the values on all three members.

## Fix

Each start continues the sequences above 62 bits of the process's random nonce, which no client sees. The first form drew its own number, which a simulation's seed did not determine. The format is unchanged, and 0.4.0 reads such a log.
A secret seed of the checksum was the alternative. It needs a file of its own, and a format that an earlier release takes for damage.

The first start after the upgrade still searches segments with the earlier sequences.

## Test

`TestFramesInRecycledRecordsAreNoDamage`
