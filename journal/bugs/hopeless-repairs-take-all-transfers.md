# Repairs that could not end took the transfers of all others

## Found by

The check of [the placement invariants](../placement-invariants.md), in 4 of 300 histories of the controller's model.

## Symptom

After the failure of two nodes, partitions that had lost only one copy stayed on two for as long as both were absent. `status` said "none needed".

## Cause

A partition whose owner had lost both replicas got a repair too, and ranked first. It could not seal, so its plan held a transfer slot of the owner and the learner for 30 s.
With two such partitions, one was always ready to take the slot that the other gave up.

## Fix

A partition gets a repair or a drain only if its owner is expected to complete a seal.

## Test

`TestPartitionsWithoutAQuorumTakeNoTransferFromOthers`.
