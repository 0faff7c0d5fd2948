# Some reads and renewals take memory without a reservation

## Found by

A review of the project's own records, by a model.

## Symptom

A node's memory exceeds its quota.
Trigger: Transactions, `GetLease` or etcd calls read many large values at once, which only the tenant's limit bounds. Or very many leases are renewed with idempotency keys, at about 3 KB each.

## Cause

These reads do not reserve the size of their responses, and the sum of the leases' key sets has no bound.

## Fix

**Open.** None is proposed.

## Test

None. The journal has [the reads](../large-responses.md) and [the renewals](../outcome-budget.md).
