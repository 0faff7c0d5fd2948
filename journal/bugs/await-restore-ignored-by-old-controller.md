# Controllers of 0.1.0 ignored `bootstrap --await-restore`

## Found by

An independent test of backup, restore and upgrades, by a model.

## Symptom

On the documented way back to 0.1.0, the command exited 0 and the empty cluster served. A worker got token 2 for a lease that was held with token 22.

## Cause

0.1.0 ignores the unknown field, and the command never checked its effect.

## Fix

The connection that carries such a request demands protocol version 2, so 0.1.0 rejects it before any cluster exists. A check of the status afterwards would come too late.

## Test

`TestRollingUpgradeAndDowngradeFailNoRequest`, in its case `awaited restore`.

## Cost

None.
