# A long outage left an attached lock without a handle

## Found by

An independent test of sessions and of the native clients, by a model.

## Symptom

An acquisition in a session lost its answer, and the Go, Python or Java client was cut off for over 27 s, which its session survived.
The key stayed held until the session ended, and a waiting `Lock` queued behind its own grant.

## Cause

On `OUTCOME_EXPIRED`, each client starts the acquisition again or stops its withdrawal. Both assume that a TTL ends the earlier grant, and an attached lease has none.

## Fix

From cluster version 5 on, an attached lease stores the hash of the request ID and the version of its acquisition or claim. An owner that has evicted the outcome answers a retry or a `RESOLVE` from that.
`OUTCOME_EXPIRED` so implies that the request has left no attached lease, which is what all clients assume, those of 0.4.0 too. A grant to a waiter needs nothing, because it expires until its first renewal.

Two designs in the clients were rejected unbuilt:

- Ending the session is safe, but takes all its other locks after just the outage that its TTL was chosen to survive.
- Reading the key, and releasing a lease that has this session and no handle, can give two holders. A transaction, a plain `AcquireLease`, a detached handle or another process can hold such a lease, and none renews it, so none would notice.

It costs 9 to 18 bytes in each attached lease. At cluster version 4 the bug remains. For a shared key the owner examines at most 16,384 holders that are younger than the request, so that no attempt stalls it.

## Test

`TestAttachedAcquisitionKeepsItsOutcomeWhileItsLeaseLasts`, `TestAttachedLockHasAHandleOrIsFreeAfterALongOutage`, and the conformance case `lost-attachment`.
That case replaces a Python test whose proxy forged `OUTCOME_EXPIRED` for a lease that existed, which no owner answers any more.
