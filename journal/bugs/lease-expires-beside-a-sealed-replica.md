# A lease expired during an outage

## Found by

An independent test of recovery, by a model.

## Symptom

A seal reached only one replica, and the new owner died while the controller was paused. A lease of 8 s ended after under 1 s of service.

## Cause

The old owner counted the reachable replica toward its quorum, although that dropped its appends. Its lease clock ran, and the next owner adopted the expiry.

## Fix

A copy that has promised a later epoch than the routed one tells that epoch's owner so every 50 ms, and in answer to its appends. The owner then no longer counts it for the lease clock. No rule for commits or seals changes, and earlier releases ignore the message.

## Test

`TestLeaseClockStopsWhileTheOnlyReplicaHasPromisedALaterEpoch`, `TestOutageWithOnlyASealedReplicaCountsTowardNoTTL`.

## Cost

A few bytes during each epoch change.

## What failed

Answering only appends is not enough: an idle owner's first append is the expiry.
