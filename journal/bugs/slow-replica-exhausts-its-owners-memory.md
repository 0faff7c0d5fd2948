# A slow replica made both other nodes need three times the memory of their data

## Found by

A review of the code, by a model, suspected it. A test with real processes confirmed it.

## Symptom

Three nodes had 1.2 GB in 8 partitions, and quotas of 1,300 MiB. One needed snapshots, and ran for 20 of each 170 ms, while all records were
overwritten four times. Both others peaked at 3,530 MiB, above the documented bound of 2,233 MiB.

## Cause

Each of four transfers saved the records that were overwritten meanwhile (680 MB). The log of each partition in a catch-up could grow to the size of its
data (600 MB), in buffers of twice that capacity. No budget of the node covered these.

## Fix

Transfers in [both directions](received-snapshots-double-memory.md) and those logs share what the records leave of 9/8 of the quota. Beyond it, no second transfer starts unless a partition
waits for it, and followers get their entries from the disk. A full buffer of a log is copied to one without spare capacity. The same test peaks at 1,980 MiB.

## Test

`TestConcurrentSnapshotsStayWithinTheSendersMemory`, `TestLogForASlowReceiverStaysWithinTheOwnersMemory`, `TestLongLogHasLittleSpareCapacity`.

## Cost

Near its quota, an owner sends large partitions one after another, so a slow receiver delays the others. If the log on disk is too short, a catch-up needs another snapshot.
The entries of a log above 4 MiB are copied once more.
