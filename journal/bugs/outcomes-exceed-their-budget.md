# Stored outcomes can exceed their budget

## Found by

A review of the project's own records, by a model.

## Symptom

Deletes make room on a full node only after 11 minutes, or the retry of a large transaction is unknown.
Trigger: Over about 600,000 deletes have idempotency keys or permits, or large results exceed [their budget](../../docs/reference/limits.md).

## Cause

A node keeps each outcome for 11 minutes, because it does not learn that the caller has it.

## Fix

**Open.** Proposed: Acknowledgements from clients, which need an index by client.

## Test

`TestImmediateRetryOfALargeTransactionHasItsOutcomeOnASmallNode` and `TestRemovalsMakeRoomBeyondTheBudgetOfSmallOutcomes` are expected failures.
The second fills the budget with transactions that read and delete a value of under 4 KiB, because 600,000 deletes would take too long. [The journal](../outcome-budget.md) has the tests of both limits.
