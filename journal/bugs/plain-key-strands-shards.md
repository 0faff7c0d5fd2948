# A plain key under a group's prefix leaves shards unserved

## Found by

An independent test of ordinary use, by a model.

## Symptom

The `ShardOwner` of the recipes stops shards that nobody takes, also after the key has been deleted.
Trigger: A key that is no session exists under the group's prefix during one `Balance`.

## Cause

`ListMembers` reports the key as a member without a name. The transfer to it fails after `Balance` has forgotten the handle, and the session keeps the lease.

## Fix

`ListMembers` skips records that are no sessions. `Balance` releases a lease whose handle a failed transfer has left valid.

## Test

`TestPlainKeyUnderTheGroupsPrefixIsNoMember`, `TestShardIsReleasedIfItsTransferIsRejected`
