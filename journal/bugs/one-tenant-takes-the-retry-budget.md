# One tenant's rejected calls delayed another's retries at a gateway

## Found by

A lead from an independent test of tenants and limits, by a model. Only a unit test has shown it.

## Symptom

While owners kept rejecting 2,000 calls of one tenant, another tenant's call that needed one retry waited for 14 s.

## Cause

A gateway has one client, whose retry budget gains five tokens a second. The rejected calls took them all.

## Fix

Each scope has a bucket of its own, which is tried besides the shared one.

## Test

`TestRejectedCallsOfOneScopeDelayNoRetryOfAnother`.

## Cost

Each tenant can add 40 useless retries, and five a second, as it could with a client of its own. Beyond those it still shares the budget.
