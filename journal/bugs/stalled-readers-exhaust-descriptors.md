# Clients that stopped reading exhausted the descriptors

## Found by

An independent review of the assumptions about the kernel, by a model.

## Symptom

With an open-file limit of 4,096, 2,600 clients connected and 1,650 did not read a response. The node could not open a log segment, and exited.

## Cause

Each blocked write duplicated its socket, to wait in the Go runtime's poller. The connection limit counted one descriptor for each connection.

## Fix

At most 128 blocked writes to clients have a duplicate. The others repeat a non-blocking write with a backoff. Charging duplicates as connections would have closed slow readers on a full node.

## Test

`TestBlockedWritesTakeABoundedNumberOfDescriptors`.

## Cost

Beyond 128 blocked clients, a write resumes up to 128 ms late.
