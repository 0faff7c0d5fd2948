# Failed sends abort a connection with a Pipeline after 28 s

## Found by

An independent test of the gateway, by a model.

## Symptom

The node's host had no route, a disabled interface or a firewall that dropped output. After 28.2 s, a `Pipeline` and a waiting `Lock` failed. 0.2.0 survived 35 s.

## Cause

Inferred from the timing: Linux aborts after 15 probes, whatever `TCP_USER_TIMEOUT` is, and [`LimitBackoff`](bug-lost-ping-stalls-connection.md) sends one every 2 s.

## Fix

Open, and none was tried, for lack of time. Lifting the limit during probes would bring back the stall after such a cut, which can end leases.

## Test

The expected failure `TestLimitedBackoffToleratesThreeMinutesOfFailedSends` checks the socket's option, not the abort itself.
