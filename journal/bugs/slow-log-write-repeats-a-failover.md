# A failover never ended if a survivor's log writes took over a second

## Found by

An independent test of the core, by a model.

## Symptom

The controller superseded an epoch every 3.6 s, and all leases of the partition ended.

## Cause

Each step waited for a running write and its own. That exceeded the fixed timeout of 2 s, although no write was long enough to count as a stall.

## Fix

While the reports predict that the epoch can be activated, each timeout doubles the next, up to 8 s.

## Test

`TestFailoverEndsIfAStepOutlastsChangeTimeout`

## Cost

The first attempt is still lost. An obstacle that no report shows can delay the second by 4 s, and later ones by 8 s.

## What failed

The bound of 10 s is still broken, which is open: `TestFailoverIsBoundedIfASurvivorsWritesTakeSeconds`. In another independent test, calls waited
10.1 s with writes of 1.2 s, and 22 to 24 s with writes of 2.3 s, which ended up to 12 of 32 leases. With 1.2 s on all nodes, a drain had not ended after 100 s.
The timeout doubles only after a lost attempt, and each activation resets it.

A first timeout of 8 s gave 10.7 s and no lost lease in one run with writes of 2.3 s. It was not kept: it delays every failover
that meets an obstacle which no report shows, and fails `TestSilentMemberIsReliedOnOnlyAFewTimes`.
A fix needs the members to report that an epoch waits for a running write.
