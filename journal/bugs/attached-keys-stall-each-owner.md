# Three million attached keys made every owner fail over

## Found by

An independent test, by a model.

## Symptom

Plain puts in 400 sessions, 110 MB in one partition, caused 37 to 119 changes of owner, and one gap of 15 s without a successful write.

## Cause

`NextMaintenanceEntry` looped until its entry was full or nothing was due. A due attached record adds nothing to the entry, and a new owner finds all of them due.
One call therefore blocked the heartbeats for over 500 ms.

## Fix

A call examines at most 16,384 records that add nothing to the entry. An examined record stays suspended until its session ends: see [the design](../asking-once-for-each-session.md).
With four million keys and a move, there was then no failover, and no gap over 0.2 s.

## Test

`TestNewOwnerExaminesAttachedRecordsInBoundedSteps`.
