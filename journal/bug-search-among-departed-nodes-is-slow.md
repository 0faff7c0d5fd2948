# The search among departed nodes is slow

## Found by

A review of the client, by a model.

## Symptom

If no connected node responds, a client needs 2.4 s for each departed node that it knows.

## Cause

The retry budget pays for one such dial in that time.

## Fix

**Open; no change was tried.** A client cannot tell this case from an outage of its own network. Faster dials would add to the [storm](bug-paced-accepts-outlast-leases.md) that follows one, which can end leases.

## Test

`TestSurvivorAmongManyDepartedNodesIsFoundInTime` is an expected failure.
