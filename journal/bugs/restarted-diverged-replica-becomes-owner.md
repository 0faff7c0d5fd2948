# Below cluster version 3, the same leader made a restarted diverged replica the owner

## Found by

An independent test of the controller, by a model.

## Symptom

`status` named a diverged replica. After its restart it became the owner and returned a wrong value: by a failover if it had matched earlier in the epoch, and by balancing if it had been down for 17 s.

## Cause

A report keeps its last match beside a later mismatch, so the leader took the stopped replica for cured, and dropped it from its [last outliers](failover-selects-diverged-replica.md).
Balancing ignored those outliers, and could precede the next comparison.

## Fix

A report with a mismatch counts as no match. A partition is neither balanced nor split automatically until its last outliers have matched.

## Test

`TestMatchBeforeAMismatchDoesNotClearAnOutlier`, `TestBalancingWaitsUntilAnOutlierMatches`.

## Cost

A node of 0.2.0 reports no match. After a cure, balancing and automatic splits of that partition can thus wait until its members are upgraded, or the leader changes.
