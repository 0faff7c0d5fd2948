# The variables of sessions, sharing and `--lease-token` were ignored

## Found by

An independent test, by a model.

## Symptom

With `EPOCHKV_LEASE_TOKEN` of an ended lease, `lease revoke` ended the next holder's. A key outlived `EPOCHKV_SESSION`, and `EPOCHKV_PERMITS=2` admitted one holder.

## Cause

These flags were exempt from variables, but the manual promised one for each flag that it did not list.

## Fix

They apply. `lock` does not pass `EPOCHKV_SHARED` and `EPOCHKV_PERMITS` on, because they would make a nested lock of another key shared.
The manual now lists the other two exemptions: `--skip-partitions`, which omits a safety check, and `--prefix` of `session keys`, whose variable is a boolean for `watch`.

## Test

`TestVariablesAttachShareAndRestrictARevocation`, `TestSharingVariableDoesNotApplyToANestedLock`. `TestManualListsEachFlagWithoutAVariable` compares every flag with the manual.
