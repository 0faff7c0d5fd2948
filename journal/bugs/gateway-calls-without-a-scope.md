# Some gateway calls counted toward no tenant

## Found by

A model that read the gateway.

## Symptom

The lists and writes of `DeletePrefix` and `RevokeLeases`, the marks of a prefix's permit, and `GetLeaseHistory` escaped their tenant's limits and turns at the owners. All tenants shared one scope for them. No answer was wrong.

## Cause

The gateway ran them through methods of its Go client that take no scope. `GetLease` had the same fault until it began to reserve its value.

## Fix

Each carries its caller's scope. `BulkOptions` has a `Proxy`, as the options of lists and watches have.

## Test

`TestCallsOnAPrefixOrALeaseCountTowardTheirTenant`
