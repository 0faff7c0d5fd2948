# `RevokeLeases` and `backup` fail during the rolling upgrade

## Found by

An independent test of the upgrade, by a model. No release has had the bug.

## Symptom

While a node of 0.4.0 owned a partition, `RevokeLeases` failed with `INVALID` at every upgraded gateway, and in the new command and clients. So did the new `backup`, if that partition had a shared key.

## Cause

[Lists with holders](holders-are-in-no-list.md) assumed that an earlier owner ignores `with_holders`. It rejects every unknown field of a request.

## Fix

After that rejection, Go and Python repeat the page without the field, and so get what 0.4.0 gave.

## Test

`TestListWithHoldersSucceedsAtAnOwnerOfRelease040`, and the finder's script with real nodes of both releases.
