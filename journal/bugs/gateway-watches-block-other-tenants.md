# One tenant's HTTP or gRPC watches block another's

## Found by

The project's own journal.

## Symptom

With more watches through one node than `--max-client-waiting` allows a connection, another tenant's only watch got no event.

## Cause

The gateway's polls, subscriptions, lists and waits for locks named no scope, so an owner counted those of all tenants as one connection.

## Fix

They carry their caller's scope. Subscriptions are joined only within a scope.

## Test

`TestGatewayWatchesOfOneTenantDelayNoOtherTenant`, `TestSubscriptionsOfDifferentScopesAreNotJoined`.

## Cost

They count toward their tenant's limits at the owners. A gateway has at least one subscription for each tenant and node.
