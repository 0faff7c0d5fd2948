# An abandoned swap applied after its caller's later write, if it had been rejected once

## Found by

An independent test of the repairs of write order, by a model.

## Symptom

A late put with `if_version` applied between the permit of a prefix and its `DeletePrefix`, and so survived. A late delete removed a key that its caller's `if_absent` had found.

## Cause

The [repair of starvation](ordered-commands-starve.md) admitted every second attempt, whatever had overtaken it.

## Fix

That exemption is gone. The owner [defers the failures](../write-invariants.md#order-without-starvation) instead.

## Test

`TestAbandonedWriteDefersFailuresForTwoRoundTripsAndThenIsOvertaken`, `TestPrefixMarkOvertakesAWriteDuringItsDeferral` and `TestWritesApplyOnceInOrderAndNeverAfterADefiniteFailure`.
