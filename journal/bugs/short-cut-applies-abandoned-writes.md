# After a short cut, timed-out gRPC writes overwrote later ones

## Found by

An independent test of the gateway's wait after a silence, by a model.

## Symptom

After a cut of 0.3 s at a round trip of 80 ms, up to 90 of 100 puts with a deadline of 1 s overwrote later values. 0.2.0 does so too.

## Cause

A silence below both the timeout and 1 s causes no wait, but TCP's slow start adds to the write's delay.

## Fix

Under [one rule](../abandoned-writes.md), the last answered ping before a request bounds its age, whatever the gaps in the input. The same trial overwrites 0 of 100.

## Test

`TestGRPCWriteAfterAShortCutWaitsForItsCancellation`. `TestWriteThatIsCancelledInAShortCutDoesNotStart` is an expected failure: a write whose
timeout has not passed accepts a probe that is a second older. Without that tolerance, [most writes would take another round trip](../abandoned-writes.md#what-no-rule-can-do).

## Cost

Reads no longer spare a later write its wait. A connection with writes has a ping after each half of their timeout, at most 500 ms. Saturated nodes completed 0 to 7% fewer puts in four pairs of runs.

## What failed

A lower threshold for the silence was rejected without a trial: a slow uplink delays a write without any silence.

Removing the second of tolerance was tried, and discarded. It passed the expected failure, but failed four other tests, in which writes expired without a fault,
among them renewals on an idle `Pipeline`. Behind a TCP proxy with a round trip of 300 ms, each put of a steady writer took 1.5 s instead of 0.3 s, so shorter timeouts would always fail.
The rest of the window cannot be closed: until a cancellation can have arrived, the node receives the same bytes whether or not the caller has sent one.

## Outcome

No node can keep a write from starting while its cancellation is in transit. With [write permits](../write-permits.md) it may start, but overwrites no later write. `TestWriteThatIsCancelledInAShortCutDoesNotOverwriteALaterOne` replaced the expected failure.
