# Partitions without a quorum blocked their owner's other partitions

## Found by

An independent test of replication, by a model.

## Symptom

24 s after two nodes died, a third answered `OVERLOADED` for its healthy partitions, until the quorum returned.

## Cause

A response waited for its confirmation without a limit, in queues that the whole node shares.

## Fix

Once the node's waiting responses take an eighth of a tenant's limits, a partition without a quorum redirects new requests, and the waiting ones that it has not logged. Logged writes keep waiting, so no outcome becomes unknown.

## Test

`TestPartitionWithoutAQuorumFreesTheNodesQueues`.

## Cost

On a busy node, the clients of such a partition retry, and no longer wait.
