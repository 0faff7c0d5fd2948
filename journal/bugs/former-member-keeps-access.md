# A former member keeps its access for a time

## Found by

A review of the project's own records, by a model.

## Symptom

It can act as any client for up to 49 hours after its certificate has expired, or until a withdrawal of the cluster key.
Trigger: It has kept a cluster key. No key is withdrawn while the controller has no leader, and a node that was paused throughout an authority's replacement makes the old key valid until a second withdrawal.

## Cause

A ticket or a resumed session proves only the knowledge of a cluster key. Nodes accept a key for 25 hours, and a resumed connection lasts for up to 24 more. Only the leader withdraws keys.

## Fix

**Open.** None is proposed.

## Test

None. The journal has [the review](../ticket-review.md) and [the withdrawal](../key-withdrawal.md).
