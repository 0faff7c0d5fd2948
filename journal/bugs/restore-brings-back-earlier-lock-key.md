# A restore could make an etcd waiter believe that it holds its lock

## Found by

An independent test, by a model, as a lead. It was not run on real processes.

## Symptom

A program holds a lock during a backup, and later waits for it again under the same key. After the restore, its earlier key is first in the queue. If it compares only the name or the value,
as the observers of an election do, it acts beside the lost holder. An accepted loss can do the same.

## Cause

The lease delay held back writes, but a waiter learns of its turn by a read.

## Fix

During the delay, the owner holds back each read that sorts or filters by create revision. That is how etcd's recipes read a queue.

| Option | Objection |
|---|---|
| Omit the keys with a lease from a restore | A waiter that finds no predecessor also leads. |
| Hold back every read, or each that returns a key with a lease | Service discovery and backups would stop for the whole delay. |

**Not covered:** a program that lists the keys in another order and finds the first one itself. It must compare the create revision with that of its own put.

## Test

`TestLeaseDelayHoldsBackOnlyTheReadsOfALockQueue` and `TestRangeByCreateRevisionIsMarkedForTheLeaseDelay`.

## Cost

Those reads time out during a lease delay.
