# Two Kubernetes leaders ran if `LeaseDuration` had a fraction of a second

## Found by

An independent test of the Kubernetes adapter, by a model.

## Symptom

With a `LeaseDuration` of 1.9 s and a `RetryPeriod` of 1.2 s, two leaders worked for 1.5 s under their electors' contexts, without a fault.
A candidate also replaced a working leader of 0.2.0 whose duration was 900 ms.

## Cause

client-go truncates `LeaseDuration` to whole seconds in the record, and a candidate waited only that long.

## Fix

A candidate waits one second more than the record states, which exceeds the true duration. So it does after a deletion or a restore.

## Test

`TestCandidateWaitsForTheTruncatedFractionOfALeaseDuration`. Eight tests that took over after exactly the stated duration now advance their clocks by a second more.

## Cost

A takeover without a release, and the first election, take 1 s longer. The adapter does not learn the fraction, so `LimitToTerm` still rounds down:
it ends a healthy leader's work if `RetryPeriod` exceeds the whole seconds.
That remains open: `TestTermLastsForTheFractionOfItsLeaseDuration`. Rounding up was not tried, because a candidate of an earlier release waits only the whole seconds.
