# A forwarded `backup` of 0.1.0 is rejected during an upgrade

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The command could not reach an owner of 0.2.0, so an upgraded node forwarded its request. It exited with 1 and "Request has field number 50, which this server does not know",
although the cluster had no fence. A cluster of 0.2.0 alone served it.

## Cause

The node that receives the request sets `is_fenceless_backup`, so that [no fence is omitted](old-backup-omits-fences.md). An owner of 0.2.0 rejects unknown fields.

## Fix

Open, and none was tried. That owner makes no check, so without the field the backup would omit its fences silently, which is worse. A later release's command is not affected.

## Test

The expected failure `TestForwardedFencelessBackupIsValidForAnEarlierOwner` checks the forwarded request. It runs no owner of 0.2.0.

## Outcome

The case of earlier releases has ended: the commands of 0.1.0 are rejected. See [the oldest supported release](../oldest-supported-release.md).
