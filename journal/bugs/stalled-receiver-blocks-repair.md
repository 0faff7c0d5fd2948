# A disk that stalled during a catch-up blocked every repair

## Found by

Independent tests of replication and of storage, by models.

## Symptom

No copy was rebuilt for as long as the faulty node ran. If it had installed no snapshot yet, `status` showed no disk problem.

## Cause

A transfer had no timeout, repeated chunks kept it alive, and it held one of its sender's slots. Only writes of the log were timed.

## Fix

A disk that ends no write of a snapshot for 5 s counts as stalled, and its node ignores chunks. A transfer without a reply for 5 s ends. Until that peer replies, it gets one transfer at a time, which takes no slot.

## Test

`TestDiskThatStallsInACatchUpBlocksNoRepair`.

## Cost

A transfer starts again after a stall of 7 s or more.
