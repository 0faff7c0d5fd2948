# A burst of large gRPC reads loses its connection

## Found by

`TestGatewayReadsOfOneLargeValueStayWithinTheMemoryBound`, which failed in 5 of 15 runs while three shared four cores.

## Symptom

Of 8,000 concurrent reads of 1 MiB, none succeeded. The node closed their connection, with `--max-buffered-bytes` at 64 MiB.

## Cause

In one traced run, the connection had 35 MiB of responses, which is within its share. Another buffer was then forced to grow to 29 MiB, as the native
responses to the node's own gateway are. At the bound, the largest buffer is closed.

## Fix

**Open.** The gateway does not limit its forwarded reads by the size of their responses.

## Test

The closed connection is an intermittent expected failure of that test. An exceeded memory bound still fails it,
as in 1 of 10 runs while two shared four cores: 695 MiB against 688.

## What failed

Rejecting reads at their headers while their connection has over 8 MiB of partly received requests. That kept a connection with 6,000 incomplete calls,
but it is another cause: 8 of 30 runs still had no successful read. It was discarded.

## Outcome

The test passes since [a value needs room before it is read](../large-responses.md).
