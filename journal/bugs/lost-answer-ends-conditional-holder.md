# One lost answer ended the lease of a holder that renewed with `if_version`

## Found by

An independent test of the fixes of write order, by a model. No release has it.

## Symptom

An HTTP holder repeated a renewal whose answer was lost. All 22 repetitions were unknown, even after the expiry, and a rival took the lease after 20 s.

## Cause

The failure of a [possible repetition](../repeated-writes.md) is hidden for up to 27 s, which exceeds the default TTL. The project's load generator had met this, and only the generator was changed.

## Fix

Every renewal whose false condition would be hidden restarts the TTL. It succeeds with the first copy's version if the lease still has its value, and is unknown otherwise.
The first fix covered only the lease's latest write, so one plain renewal brought the symptom back. A renewal's `LEASE_LOST` is never hidden.
The cost: two processes that share a token, and send the same value under the same condition without an identity, both succeed. Release 0.4.0's false condition would deny a write that has applied.

## Test

`TestRepeatedConditionalRenewalRestartsTheTTLUntilTheLeaseIsLost`.
