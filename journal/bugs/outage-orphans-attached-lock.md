# A long outage leaves an attached lock without a handle

## Found by

An independent test of sessions and of the native clients, by a model.

## Symptom

The key stays held until its session ends, and a waiting `Lock` queues behind its own grant.
Trigger: An acquisition in a session loses its answer, and the Go, Python or Java client is cut off for over 27 s, which its session survives. The default TTL does not.

## Cause

On `OUTCOME_EXPIRED`, each client starts the acquisition again or stops its withdrawal. Both assume that a TTL ends the earlier grant, and an attached lease has none.

## Fix

**Open.** Proposed: Store the request ID in the attached lease, or end the handle of the session when such an outcome has expired.

## Test

`TestAttachedLockHasAHandleOrIsFreeAfterALongOutage`, `test_attached_lease_is_freed_after_its_outcome_has_expired` are expected failures. Java has none.
