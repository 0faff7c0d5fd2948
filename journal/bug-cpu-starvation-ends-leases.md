# CPU starvation ends leases

## Found by

The project's own fault scenarios. An independent stress test, by a model, found the cause.

## Symptom

Nodes with a fraction of their CPU time, or with too many renewals, lost up to half of the leases.

## Cause

Replication became stop-and-wait. The remaining losses probably come from the client, which skips every second renewal and resends slow writes.

## Fix

An owner keeps streaming to a replica that acknowledges late. **Partly open:** those two rules of the client are unchanged.
These are all runs at a fixed load, with three nodes on one core. The builds ran side by side, and a third cluster disturbed the first pair.

| Load | Losses with 0.2.0 | With streaming, and separate retry budgets |
|---|---|---|
| 21,000 renewals a second, 30% of the CPU time, 42,000 leases | 123,370, 50 | 0, 0 |
| 52,000 calls a second, 12% of the CPU time, 60,000 leases | 48,314, 4 | 575, 49 |

## Test

`cpu-starvation` and `renewal-overload` stay expected failures. The short `cpu-starvation` has a TTL of 8 s again.
Its one run lost 2 of 29,076 leases at a capacity of 90,000, with 1.03 attempts for each call.

## What failed

The stress test tried to accept the late answer of a resent write, to send renewals to a silent owner, and not to hold them. None gave a consistent gain.
