# `Pipeline` renewals that were sent during a cut applied after it

## Found by

An independent test of the gateway's wait after a silence, by a model.

## Symptom

Eight renewals with a value and a `timeout_ms` of 1000 applied after a cut of 3 s, and overwrote later values. 0.2.0 does so too.

## Cause

The timeout counts from the arrival. A message has no send time and no cancellation, so the node cannot distinguish it from one after an idle period.

## Fix

A connection with a `Pipeline` has [periodic pings](../abandoned-writes.md). After a TCP retransmission timeout, the timeout of a renewal with a value counts from the last one that was answered before it. Its wait for a ping now ends at that timeout, not after a minute.

## Test

`TestPipelineWriteThatExpiresDuringACutDoesNotStart`, `TestPipelineWriteOnAnIdleStreamStartsWithAnyTimeout`, `TestPipelineWriteWaitsForAtMostItsTimeout`. `TestWriteOfAPipelineThatOpensDuringACutDoesNotStart` is an expected failure.

## Cost

Up to 1,000 pings a second on a node. Without that bound, 800 idle connections took 28% of a core; with it they take 12 to 14% on a busy machine, and 2% in 0.2.0. With 10,000, a cut of 10 s can go unnoticed.

## What failed

Deducting the whole bound, with or without a retransmission timeout, was tried and discarded. It passed the expected failure and `TestPipelineWriteThatExpiresInAShortCutDoesNotStart`,
but rejected renewals without a fault in three tests, among them those of a blocking client and of an idle stream. That ends healthy leases.

No rule separates the cases on a connection that had no probe during the cut: a retransmitted message has the same bytes and arrival time as one that was just sent,
which must apply. So a stream that opens during a cut stays open as a bug, as does [a delay without a retransmission timeout](blocking-pipeline-client-loses-its-lease.md). So does a message that waits in the client's library, where answers overtake it. A field with a time of the node was rejected without a trial: it protects only callers that set it, as `if_version` already does.

## Outcome

[Write permits](../write-permits.md) replaced the pings: a renewal with a value needs `if_version` or a permit. `TestWriteOfAPipelineThatOpensDuringACutDoesNotOverwriteALaterOne` and `TestPipelineWriteThatExpiresInAShortCutDoesNotOverwriteALaterOne` replaced the expected failures.
