# A flood of `ROUTES` ended another tenant's leases

## Found by

An independent test of rights, tenants and limits, by a model.

## Symptom

One tenant asked for 1,024 routes at a time on 24 connections. Another lost 25 to 64 of its 64 leases.

## Cause

`ROUTES` bypasses admission, so that a client can always find an owner. Each request of 20 bytes encoded 512 routes while all shards were suspended.

## Fix

Each tenant has a budget of 32,768 further routes in 100 ms. Beyond it, a request gets only the route for its hash, so it costs about as much as a read, and no client is refused.

## Test

`TestFloodOfRouteRequestsDoesNotCostAnotherTenantItsLeases`.

## Cost

When thousands of one tenant's clients start together, some need more lookups.
