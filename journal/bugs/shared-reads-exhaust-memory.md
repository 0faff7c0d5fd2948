# Concurrent reads of one large value exhaust a node's memory

## Found by

An independent test of rights, tenants and limits, by a model.

## Symptom

16,000 concurrent gRPC reads of one value of 1 MiB crashed their node.

## Cause

The reads shared a request, so they passed the owner's limit as one. The node's client then copied the value for all of them at once,
before any response was counted.

## Fix

With `Config.SharesValues`, which the gateway sets, they share the value. Each response is counted before it is encoded.

## Test

`TestReadsOfAProxyShareALargeValue`, `TestGatewayReadsOfOneLargeValueStayWithinTheMemoryBound`.

## Cost

None.
