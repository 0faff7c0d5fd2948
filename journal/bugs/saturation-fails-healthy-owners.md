# Saturation fails calls and healthy owners

## Found by

A review of the project's own records, by a model.

## Symptom

Live owners are failed over: 5 in a reconnection of 130,000 workers. At 1,690,000 ops/s, 156,000 to 603,000 calls fail in a run without a fault, its start included.
Trigger: The nodes' network queues are full, as at the highest rate of [48 machines](../../docs/reference/scale.md#48-nodes).

## Cause

Heartbeats share a machine's one network queue with all other packets, and TCP stalls for seconds once that drops many. The failed calls were not traced.

## Fix

[Congestion that all nodes share](../congestion-and-owners.md) changes no owner. That has not run on 48 machines, and the failed calls are **open**.

## Test

`TestStallsOfAllLinksChangeNoOwner` in the simulator, and `congestion_test.go` on the controller's model.
