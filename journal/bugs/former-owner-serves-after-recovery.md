# A former owner served again after `controller recover`

## Found by

[The project's own journal](../epoch-records.md#not-covered), by reasoning, and then an independent test, by a model, on real processes.

## Symptom

The owner was cut off and replaced. The controller and a second member then lost their disks, while the third was down. After `controller recover`, the former owner served its old epoch: a read was stale, and a write was lost.

## Cause

The emptied member took its promise from a controller that knew only the former owner's epoch. That owner caught it up, and the two were a quorum without any seal.

## Fix

A `recovering` copy becomes `current` only in an epoch with the controller's latest [doubt](../doubt.md), and that epoch's seal waits for the third member.

## Test

`TestFormerOwnerDoesNotCatchUpAnEmptiedMemberAfterRecovery`, `TestOnlyASealWithTheDoubtOfTheNodeIsAnswered`, and the searches with `DOUBT OLD_DISK`.
