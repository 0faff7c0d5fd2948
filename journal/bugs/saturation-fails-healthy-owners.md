# Saturation fails calls and healthy owners

## Found by

A review of the project's own records, by a model.

## Symptom

Live owners are failed over: 5 in a reconnection of 130,000 workers. At 1,690,000 ops/s, 156,000 to 603,000 calls fail in a run without a fault, its start included.
Trigger: The nodes' network queues are full, as at the highest rate of [48 machines](../../docs/reference/scale.md#48-nodes).

## Cause

Heartbeats share a machine's one network queue with all other packets. The failed calls were not traced.

## Fix

**Open.** Proposed: Change no owner for congestion that all nodes share.

## Test

None, because it takes those machines. [The journal](../stragglers.md) has the runs.
