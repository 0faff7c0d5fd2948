# In an upgrade, a failover made ordered writes unknown at once

## Found by

An independent test of the fixes of write order, by a model. No release has it.

## Symptom

An upgraded owner paused, and its successor ran 0.4.0. The puts of 23 of 32 writers with `OrdersWrites` were unknown after 0.5 of their 15 s.

## Cause

The old owner rejects `is_ordered` without an idempotency key. The client generated one only if no attempt was in doubt, since a new identity could apply twice.

## Fix

The client first resolves the request ID, and generates a key after `NEVER_APPLIED`. After any other outcome, or if that owner cannot order the write, it keeps the identity and drops the order.

## Test

`TestOrderedWriteInDoubtOutlastsAFailoverToRelease040`.
