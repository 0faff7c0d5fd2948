# A replica that is cut from its owner stays missing without a spare node

## Found by

A review of the controller, by a model. Only the controller's model cluster has shown it.

## Symptom

The partition has two current copies for as long as the cut lasts, although its third member reaches both others.

## Cause

The planner answers a missing member only with a replacement.

## Fix

None: the bug is open.

## Test

`TestHandoverReconnectsACutReplicaWithoutASpareNode`, an expected failure.

## What failed

No fix was tried, for lack of time. Balancing and the handover from a slow owner must not reverse the new handover.
