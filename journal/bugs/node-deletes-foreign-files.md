# A starting node deleted an operator's files named `snapshot-*`

## Found by

An independent test of deployment faults, by a model.

## Symptom

Any such file in the data directory was gone after a start.

## Cause

Recovery removes unused snapshots, and recognized them by their prefix.

## Fix

It removes only names of exactly the form that a node writes.

## Test

`TestNodeKeepsFilesThatItHasNotCreated`.

## Cost

None.
