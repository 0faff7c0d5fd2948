# CPU starvation ends leases

## Found by

The project's own fault scenarios. An independent stress test, by a model, found the cause.

## Symptom

Nodes with a fraction of their CPU time, or with too many renewals, lost up to half of the leases.

## Cause

Replication became stop-and-wait. The client also [ignored the late success](late-success-is-ignored.md) of a resent renewal, and
[left slow nodes](single-connection-leaves-slow-nodes.md) with `SingleConnection`.

The remaining losses are in the first seconds of a fault. A client has no sign of overload yet, so a whole round of renewals is sent, and waits up to 9 s at the nodes.
In all four traced losses, a renewal had also waited 2 to 3 s in its client, for a silent owner or for a seen version. Three also had a skipped one, which would probably have queued behind it.

## Fix

An owner keeps streaming to a replica that acknowledges late. **Partly open.**
These are all runs at a fixed load, with three nodes on one core. The builds ran side by side, and a third cluster disturbed the first pair.

| Load | Losses with 0.2.0 | With streaming, and separate retry budgets |
|---|---|---|
| 21,000 renewals a second, 30% of the CPU time, 42,000 leases | 123,370, 50 | 0, 0 |
| 52,000 calls a second, 12% of the CPU time, 60,000 leases | 48,314, 4 | 575, 49 |

These are all runs with the client's fixes, side by side on alternating cores. The last two rows are separate runs.

| Load | Losses before them | With them |
|---|---|---|
| 30,000 renewals a second, 30% of the CPU time, 60,000 leases | 10,897, 653, 3 | 3, 0, 5 |
| 52,000 calls a second, 12% of the CPU time, 60,000 leases | 728, 10, 0 | 17, 5, 1 |
| 21,000 renewals a second, 30%, 42,000 leases | 0, 0 | 2, 0 |
| 52,000 calls a second, 20%, 60,000 leases | 0, 0 | 0, 0 |

## Test

`cpu-starvation` and `renewal-overload` stay expected failures. The short `cpu-starvation` has a TTL of 8 s again.
Its one run lost 2 of 29,076 leases at a capacity of 90,000, with 1.03 attempts for each call.

## What failed

Ten simulated seeds with 15% of the CPU time lost 1,349 leases in all. They lost 1,057 if renewals go to a silent owner, but five of them lost more.
They lost 1,486 with a hold of 1/32 of the TTL, and 1,342 without resending writes. None of these was kept.

In later traces with a TTL of 8 s, a typical lost lease had one skipped renewal. The next waited up to 1 s in its client, and 3 s for its answer.
The first pause arrived about 3 s after the first slow answer, because it is drawn at a renewal's admission and leaves after its commit.
Three changes aimed at that. Together they lost fewer leases only where the cluster was overloaded before the fault, and otherwise failed more calls, so none was kept.
These are the losses of all their runs, in pairs side by side, with 30% of the CPU time.

| Variant | 38,000 renewals a second | 31,000 |
|---|---|---|
| Unchanged | 130,687; 106,117; 29,947 | 0; 1,255; 0; 0 |
| The pause is drawn after the commit | 76,033; 13,589; 112,961 | |
| That, and its level jumps to the queue delay | 28,351; 85,666 | |
| Both, and the wait for a commit counts as queue delay | 17,411; 11,747 | 0; 19; 0; 3,536 |

Three runs of the full `renewal-overload` on 6 and 12 cores lost no lease, but failed their own check that the fault is an overload.
The nodes served nearly all renewals at 1.5 times the measured capacity, probably because that measurement also limits the p99. Those runs prove nothing.

## A real overload of renewals

Batches grow with the queues, so the nodes serve three to six times the rate at which p99 stays within 500 ms. The full `renewal-overload` now goes on from that rate
until a trial offers 1.5 times the highest goodput, and its load is 1.5 times that goodput. So it is never below the earlier load. The checks and the short form are unchanged.

These are all its runs, on 6 cores of a shared machine. Each passed the check for an overload, and had no violation. Rates are renewals a second.

| The search ends at a trial that | Within 500 ms | Highest goodput | Load | Served in the fault | Lost leases | Recovery |
|---|---|---|---|---|---|---|
| Serves under 90%; not kept | 7,761 | 14,157 | 21,236 | 86% | 0 | In time |
| Offers 1.5 times the goodput | 6,337 | 20,118 | 30,178 | 54% | 0 | 4 calls failed: an expected failure |
| The same | 4,225 | 23,670 | 35,504 | 53% | 0 | In time |
| The same | 6,667 | 21,921 | 32,882 | 51% | 0 | In time |

The first search ended too early: the nodes served nearly the whole load in the second half of the fault. A run now takes about 5 minutes, of which the new trials take 1.5.
One run of the short form served 94% of its load, and lost no lease.
