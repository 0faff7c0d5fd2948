# The `backup` of 0.1.0 silently omitted fences

## Found by

An independent test of backup, restore and upgrades, by a model.

## Symptom

With upgraded servers and an old command, `backup` exited 0. After the restore, a token that the fence had rejected wrote successfully.

## Cause

Fences need a second listing, of which 0.1.0 knows nothing.

## Fix

A released binary cannot change, so the node refuses it. It recognizes the command by its first request for each partition: protocol version 1, no prefix, and a page of 10,000. That request is `INVALID` if the partition has a fence. Clusters without fences still serve the old command. Files that it has already written lack their fences for good.

## Test

`TestRollingUpgradeAndDowngradeFailNoRequest`, in its case `backup of fences`.

## Cost

A 0.1.0 program that lists a whole partition in pages of exactly 10,000 gets the same rejection. So does a partition with over 4,096 lock waiters and stored renewals, because the search for a fence is bounded.

During an upgrade, [a forwarded request fails](forwarded-old-backup-is-rejected.md) even without a fence.
