# After a restore, the etcd lease of a replaced holder worked again

## Found by

An independent test, by a model, on real processes.

## Symptom

The delay exceeded every TTL. After it, keep-alives of restored leases succeeded. A holder that had been replaced since the backup wrote under its old revision, and a third client got the lock beside the lost successor.
It took a restart of the nodes during the delay, or 3,000 other leases.

## Cause

Only [an accepted loss](../ended-tokens.md) ended the leases of a namespace. A restored one had to expire before its first keep-alive. But a restart repeats its whole TTL, and the end of the delay expires only a first batch.
After a loss, too, a transaction under the key of such a lease still applied.

## Fix

A restore marks each lease, in a byte that 0.4.0 ignores. A marked lease, or one from before a loss, takes no keep-alive and no key. A transaction that would write fails if it has compared one of its keys.

| Option | Objection |
|---|---|
| Delete those leases at the end of the delay | That frees the lock of a holder whose TTL exceeds the stated delay, and empties a test copy of its leased keys. |
| Let such a comparison be false | A read would contradict it, and a test for absence has no safe answer. |
| Also reject comparisons of the mod revision | Every update of Kubernetes is one, so its events could not be updated for an hour. |

**Not covered:** a holder that guards its writes with the mod revision of its lock's key can write until that lease expires. It acts after its own deadline, and no other client holds the lock meanwhile.

## Cost

A program must grant a new lease after a restore, even one with no delay. A write makes one more lookup for each compared key with a lease.

## Test

`TestLeaseFromBeforeMissingWritesOnlyKeepsItsKeys`, `TestRestoreKeepsKeysAndLeasesAndRaisesTheRevision`.
