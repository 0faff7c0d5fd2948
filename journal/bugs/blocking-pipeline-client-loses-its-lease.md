# A blocking `Pipeline` client lost its lease without a fault

## Found by

An independent test of [the gateway's probes](../abandoned-writes.md), by a model.

## Symptom

With gRPC's synchronous C++ API, 5 of 8 renewals with a value were rejected as expired within 3 ms. None is in 0.2.0.

## Cause

The age of an unanswered ping counted as network delay. Such a client reads its socket only during a call, so it answers behind its next request, as any client does after a cut.

## Fix

Its kernel acknowledges the pings at once, which no kernel does in a cut. So the node deducts time only after a retransmission timeout. It polls `TCP_INFO` at each periodic ping and at each renewal with a value.

## Test

`TestPipelineWriteOfABlockingClientStarts`, `TestOnlyLostSegmentsCauseARetransmissionTimeout`. `TestPipelineWriteThatExpiresInAShortCutDoesNotStart` is an expected failure.

## Cost

As in 0.2.0, the node does not see a delay that causes no such timeout: a cut under about half a second, a slow upload, or a cut beyond a TCP proxy.

## What failed

Rejected without a trial: the time of the last acknowledgement, because after a cut it can precede the client's retransmission; and the count of retransmissions, which includes tail loss probes after a mere delayed acknowledgement.

[Ignoring retransmission timeouts](pipeline-renewal-applies-after-a-cut.md#what-failed) covered the short cut in a trial, but brought this bug back.

## Outcome

[Write permits](../write-permits.md) removed the pings of `Pipeline`, so nothing depends on when a client reads its socket.
