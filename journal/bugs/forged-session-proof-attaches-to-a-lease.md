# A raw client can attach a key to an ordinary lease

## Found by

A review of the project's own records, by a model.

## Symptom

The key can get a second holder after an accepted loss.
Trigger: A client of the native protocol computes `session_proof` itself, for a lease that is no session. `session revoke-all` does not revoke that lease.

## Cause

The proof is a checksum. It catches a mistake, and does not stop intent.

## Fix

**Open: no server can close it.** The first holder is the client that has forged the proof, and it overlaps with the next because it relies on its key for longer than the protocol allows.
It can do the same with any lease, by ignoring its deadline. What a server can do is to reject its token, and [an accepted loss does that](../ended-tokens.md).

| Option | Objection |
|---|---|
| Sign the proof | The owners share no secret without TLS, and a signature would have to outlast the rotation of the cluster's keys. |
| Mark a lease as a session when an owner first asks about it | The loss can precede that question. It would also let a reader of a lease have it revoked. |
| Ask the lease's partition before each grant | It rejects this request, at a round trip and a second partition for every attachment. The same client then overlaps by keeping an ordinary lease beyond its deadline, which sends no request at all. |
| Revoke every lease of the cluster at a loss | One lost partition would end the leases of all others. |

[The earlier entry](../sessions-and-accepted-loss.md#only-a-session-can-be-attached-to) has three more.

## Test

`TestComputedProofAttachesNoKeyToAnOrdinaryLease` is an expected failure.
