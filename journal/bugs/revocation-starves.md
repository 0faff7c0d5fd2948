# A holder could prevent its revocation by renewing

## Found by

A review of the fix for [conflicting writes](../conflicting-writes.md), by a model. No release had it.

## Symptom

`lease revoke` timed out behind a holder that renewed with a value faster than the command's round trip, and `--immediate` behind any such renewals.

## Cause

A revocation with a token had become an ordered write. Each attempt was overtaken by a renewal, and rejected.

## Fix

The owner rejects such a revocation once, and notes its version. A revocation of that lease with a seen version from then on applies. Rejected attempts have lower ones, so their duplicates stay rejected.

An owner cannot tell a renewal that is concurrent with a revocation from one that follows its caller's timeout. So one of the two promises must give way. Only the last option was built.

| Option | Drawback |
|---|---|
| Never order a revocation with a token, as in release 0.4.0 | A late one ends a lease that was idle until then, and has been renewed since. |
| Hold back the holder's writes after a rejection | It keeps the order, but starves a caller whose round trip exceeds the hold, and a longer hold ends the lease. |
| Accept it only within the request's `timeout_ms` | That is the gateway's timeout, and says nothing about a caller that was killed. |
| Reject once | The repetition, if it is late, still ends that lease. It reaches no other, and keeps the holder's deadline unless it is immediate. |

A revocation without a token stays fully ordered, since it could reach the next holder. `spec/permit.pml` has no revocations, so no model covers the exception.

## Test

`TestRenewalsStarveNoOrderedRevocation`. `TestLateOrderedWriteUndoesNoLaterWriteOfAnyKind` still holds for first attempts.
