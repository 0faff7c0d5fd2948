# Failed sends abort a connection with a Pipeline after 28 s

## Found by

An independent test of the gateway, by a model.

## Symptom

The node's host had no route, a disabled interface or a firewall that dropped output. After 28.2 s, a `Pipeline` and a waiting `Lock` failed. 0.2.0 survived 35 s.

## Cause

If no output is in flight, TCP sends probes instead of retransmissions. Linux aborts after 15 of them, whatever `TCP_USER_TIMEOUT` is, and
[`LimitBackoff`](lost-ping-stalls-connection.md) made it send one every 2 s. The limit also stayed for good if the periodic pings ended while it was set.

## Fix

Each poll removes the limit while all output is unsent. It also retries the send by setting `TCP_NODELAY`, which counts as no probe, so the
longer backoff causes no stall. After the last periodic ping, polls continue until the timeouts end.

## Test

`TestLimitedBackoffToleratesThreeMinutesOfFailedSends` and `TestLimitBackoffRetriesAFailedSend` use a socket without a route, but do not wait for
the abort. `TestBackoffLimitEndsAfterTheLastPipeline`.

On real processes, a firewall or a missing route for 35 s aborted 8 of 8 connections. Now all survive 35 s and 100 s, and their output arrives
about a second after the cut at the latest. After a loss of packets for 15, 35 or 100 s, a connection with a `Pipeline` still resumes within 2 s.

## Cost

Four system calls for each poll that shows a timeout.
