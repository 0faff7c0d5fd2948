# A write that a proxy repeated reported a definite failure

## Found by

[A record of delayed and repeated writes](../write-order-audit.md) for swaps, and an independent test, by a model, for `DELETE ?token=` through nginx.

## Symptom

A write without a permit or an idempotency key applied, and its caller got the second copy's `CONDITION_FAILED`, `LEASE_LOST` or `LEASE_HELD`.

## Cause

Each copy got its own request ID.

## Fix

The owner [keeps the content of such a success](../repeated-writes.md) for as long as an outcome, and an equal write's failure is unknown. A later repetition remains an open issue.

## Test

`TestConditionalWriteThatAProxyRepeatsReportsNoFalseCondition`, `TestNoRepeatedWriteWithoutAnIdentityReportsAFailure` and `TestEveryRepetitionOfAnAppliedAnonymousWriteSucceedsOrIsMarked`.
`TestRepetitionIsMarkedAfterItsOutcomeHasExpired` is an expected failure.
