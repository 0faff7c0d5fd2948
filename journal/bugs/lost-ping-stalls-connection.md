# A connection with a Pipeline stalled after a network cut

## Found by

An independent test of the gateway, by a model.

## Symptom

After a cut of 15 s, calls waited another 13 s. A lease ended that 0.2.0 kept.

## Cause

A periodic ping was lost, so the node's TCP backed off exponentially. All later output waited behind it.

## Fix

While a poll shows a timeout, `TCP_RTO_MAX_MS` is 2 s. Kernels before Linux 6.15 lack that option, and still stall.

## Test

`TestBackoffIsLimitedOnlyWhilePingsTimeOut`, and `TestKernelLimitsTheBackoffOfALostPing`, an expected failure on older kernels.

## Cost

One retransmission every 2 s on such a connection.

## What failed

With that option alone, Linux aborted the connection in a cut of 40 s. `TCP_USER_TIMEOUT` now keeps the default time.

## Outcome

[Write permits](../write-permits.md) removed the pings and the limit on the backoff, and with them `TestKernelLimitsTheBackoffOfALostPing`.
