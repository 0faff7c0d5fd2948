# `lock --wait` exited with 5 on a contended lock

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

With 12 contenders, 2% of the runs exited with 5 instead of 3. So did a waiter that got a signal at its grant.

## Cause

A `Lock` that has released a late grant [is unknown](failed-lock-was-granted.md), and the command passed that on.

## Fix

The error tells whether the release is confirmed. The status is then 3, or 128 plus the signal. Neither says that there was no grant.

## Test

`TestExpiredWaitIsUnknownOnlyIfItMayHoldTheLock`

## Cost

None.
