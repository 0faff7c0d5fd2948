# An abandoned HTTP or gRPC write overwrote its caller's later write

## Found by

An independent test of repeated and late writes, by a model.

## Symptom

A write with a timeout of 1 s went to a node that was paused, or cut off, for 4 s. Its caller gave up, and wrote the key on another node.
After the fault, up to 100 of 100 old puts overwrote the later ones, and old revocations ended the next holders' leases.

## Cause

Both protocols carry a relative timeout, which started when the node read the request. The node forwarded the write before it read the
close or the `RST_STREAM` behind it. The timeout of gRPC's pings was 2 hours, so a connection outlived any cut.

## Fix

- `pacedconn` bounds the arrival time of input by the last time at which the socket did not have it: an empty read, the handshake, or the
  poll before a pause. Every timeout counts from there, also the default one and that of a `Pipeline` message.
- A write does not start after its timeout, a minute after its arrival, or on a connection that its peer has closed.
- A retransmitted request looks new, but follows a silence. Such a write waits until one round trip brings no further input.
- An unanswered ping closes a gRPC connection after 2 minutes. Idle HTTP connections already closed then.

A node cannot see a delay in a proxy that keeps its connection open, or a cut that delivers a request and drops its cancellation.
A pause can also fall between the last check and the send. Such a write has an unknown outcome, and applies at most once.

No default can reject a write that a proxy has held. It has the same bytes and arrival time as one that a caller has just sent, and that one
must apply. Only the caller can tell them apart: with `if_version`, or by repeating the write with its idempotency key until it has an outcome.

[One rule](../abandoned-writes.md) has since replaced the wait after a silence.

## Test

`TestResumedGatewayStartsNoAbandonedWrite`, and `TestHTTPWriteDoesNotStartIfItsCallersCloseIsLost` for the retransmission.
`TestCallerCanExcludeAWriteThatAProxyDelays` checks both precautions. `TestWriteThatAProxyDelaysDoesNotOverwriteALaterOne` is an expected failure.

## Cost

The first write after a second of silence takes 1.25 round trips and 2 ms longer, unless it is a renewal without a value. Each call
without a deadline has a timer, and an idle node wakes 20 more times a second. For 250 ms after a pause, new calls on an old connection count as
delayed too. A gRPC client that pauses for over 2 minutes can lose its streams. An upload counts toward the default 15 seconds.

## What failed

`SO_TIMESTAMP` was rejected without a trial: TCP merges segments and reports the time of the last, so it understates the age.

## Outcome

[Write permits](../write-permits.md) replaced the probes. `TestWriteThatAProxyDelaysDoesNotOverwriteALaterOne` passes. The Python package of 0.3.0 is the exception, and has lost the probes' partial protection.
