# A proxy or a gRPC retry policy applied a write twice

## Found by

The project's own journal, which only documented it. A review reproduced it.

## Symptom

A node died between a write's commit and its response. A default nginx, or a gRPC retry policy, sent the write to the next node.
It overwrote a later write, or a create that had applied got `CONDITION_FAILED`.

## Cause

The repetition had no idempotency key, and the node ran it as a new write.

## Fix

A `PUT` or `DELETE` that shows a proxy needs a key. A gRPC write with `grpc-previous-rpc-attempts` and no key is answered as unknown.
With a key, "try again" becomes unknown on both paths, because the caller has not seen the attempt that may have applied.

No fix exists for a proxy that leaves no trace: its repetition has the same bytes as a caller's new write, which must apply.

## Test

`TestProxiedWriteNeedsAnIdempotencyKey`, `TestUnkeyedGRPCRetryIsUnknown` and `TestRejectionOfAHiddenRetryIsUnknown`.
`TestWriteThatATracelessProxyRepeatsAppliesOnce` is an expected failure.

## Cost

Unkeyed `PUT` and `DELETE` calls through a proxy, or in HTTP/1.0, fail. A gRPC retry policy no longer helps an unkeyed write, even after `ABORTED`:
the node cannot see why the earlier attempt failed.

## Outcome

[Write permits](../write-permits.md) ended the rest: a `PUT` or `DELETE` without a permit is rejected whatever its headers, and one with a permit has a stored outcome. The rejection of proxied writes without an idempotency key is gone. `TestWriteThatATracelessProxyRepeatsAppliesOnce` passes.
