# Nothing was repaired after both replicas lost power

## Found by

An independent test of the controller, by a model.

## Symptom

The owner and four spare nodes ran, but the partition never served again, and `status` said to wait a moment.

## Cause

The dead replicas' last reports began an epoch on one of them. No successor existed, and the planner repairs no partition with a target. The suspicion that began the epoch was never stopped.

## Fix

After the repair delay, an epoch on the running owner replaces one missing member. Beginning an epoch stops the suspicion.

## Test

`TestOwnerIsRepairedAfterAFailoverToADeadReplica`.

## Cost

None.

## Outcome

This repair was removed with the seal by one reply, which is [unsafe after a rollback of the controller](../epoch-records.md#what-it-costs).
