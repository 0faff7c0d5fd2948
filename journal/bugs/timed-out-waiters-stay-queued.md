# Waiters that timed out during an outage blocked their lock

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

Eight Python `lock` calls timed out while their partition was unavailable for 3 s. The only live caller then waited 20 s. One such call left a free lock held for its TTL.

## Cause

A node gave up the withdrawal of a [named waiter](python-waiters-of-dead-node-stall-lock.md) after 1 s.

## Fix

The withdrawal goes on in the background for the TTL, up to 10 minutes. The call still waits only 1 s for it, and not at all after its timeout, so that its answer precedes the gRPC deadline.

## Test

`TestNamedWaiterThatEndsDuringAnOutageLeavesTheQueue`, `TestNamedWaiterIsAnsweredBeforeItsDeadlineDuringAnOutage`.

## Cost

Up to 32 MiB on a node. Beyond about 1,000 pending withdrawals of one identity, further ones get only 1 s.
