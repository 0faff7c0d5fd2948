# A node that fails above its quota blocks all growth

## Found by

Independent tests of the store, the storage and the controller, by a model.

## Symptom

After every key had been deleted, puts and acquisitions still got `QUOTA_EXCEEDED`, also once the failed node was declared lost.

## Cause

An owner used the flag from each member's last message, which only another message could clear.

## Fix

It ignores the flag of an unreachable member.

## Test

`TestUnreachablePeerAboveItsQuotaBlocksNoGrowth`.

## Cost

A node with a smaller quota than its peers can return to more data than that quota.
