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
