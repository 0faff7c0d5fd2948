# Open gRPC streams exhaust a node's memory

## Found by

An independent test of rights, tenants and limits, by a model.

## Symptom

550 health watches with a service name of 4 MiB crashed a node, with a `monitor` certificate. So did thousands of watches with
1,700 metadata values each. Unread reflection responses took 1.8 GiB.

## Cause

A stream reserved a call but no bytes. Its input stopped counting at its last frame, and only the responses of `Store` counted.

## Fix

Health and reflection requests are limited to 4 KiB, and their streams' responses count. A reflection stream's input counts until
the stream ends, since its handler stops reading while it sends. Decoded metadata beyond 4 KiB is reserved in the call's pool
before the stream starts, and released at its end.

## Test

`TestLargeHealthAndReflectionRequestsAreRejected`, `TestUnreadReflectionStreamIsCounted`, `TestMetadataOfOpenStreamsIsBounded`.

## Cost

A pass over each call's metadata. Larger health and reflection requests are rejected.
