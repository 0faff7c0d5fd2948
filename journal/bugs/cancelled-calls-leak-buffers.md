# Cancelled gRPC calls leak the buffer account

## Found by

An independent test of the connectors, by a model.

## Symptom

After 130,000 hedged reads of 40 KB, an idle node counted 191 MiB, and rejected every large message.

## Cause

A response was released only when gRPC returned its buffer. grpc-go drops a response without that if its stream has just been reset.
A response above 32 KiB also took a pooled buffer of 1 MiB.

## Fix

Responses count for their stream, and the frame that ends the stream releases the rest. The connection has its own read buffer instead
of gRPC's, so the last HEADERS frame that it has seen is that of the call which gRPC starts. A response above 32 KiB gets a buffer
of its own size, after it has been counted.

## Test

`TestCancelledCallsReleaseTheirResponses`.

## Cost

An allocation for each stream, and for each response above 32 KiB.
