# A client released a lease behind its own resumed handle

## Found by

An independent test of the clients, by a model.

## Symptom

Two holders. A transfer of an attached lease was still unfinished when its caller resumed the lease. The resumption returned a valid handle, the transfer failed, and the client's background release freed the key.
In Go, 2 to 7 of 100 keys overlapped for up to 1 s, after an outage with packet loss. In asyncio, 98 of 100 overlapped without end, and a cancellation needed no fault at all. Release 0.4.0 does the same.

The same mistake made the [release of an orphan](failed-release-keeps-attached-lock.md) overtake the transaction that it stood in for. In Go, 50 of 50 commits that outlasted the lease's TTL failed with `ErrLeaseLost`.

## Cause

A resumption could only remove an orphan that existed at its start. A barrier holds back only later calls, so a release that started after the resumption did not order it.
Go did not count unfinished requests at all, and Python and Java counted them only in an existing orphan.

## Fix

Each client tracks the unfinished releases and resumptions of each key and token, whether or not an orphan exists, and keeps one invariant:

- It starts no release of its own while one of those, or a handle of the token, exists. A handle cancels the release, and a request postpones it. An orphan's TTL counts from the end of the last request.
- A resumption sends its renewal only after those releases have ended, and renews again if another has started meanwhile. A release with an unknown outcome leaves a barrier, which the renewal follows.

The cancellation of a ticket frees a token that the client may not know. It waits while the key has a resumption, or a resumed handle, whose token is not lower than the ticket.
Waiting for every handle of the key would keep a cancelled waiter in the queue behind a holder of the same client.

Ending the new handle when the release starts would be safe too, but the caller would lose a lease that it has just been given.

The costs: a resumption waits for an unfinished release, up to its own timeout. In Go and Java, a give-back without a session that meets a resumption is left to the TTL.
Go counts releases by the hash of the key, so that counting allocates nothing.

## Test

`internal/clientcore/orphans_test.go`, `test_resumed_lease_outlasts_its_cancelled_transfer` and `OrphansTest`.
