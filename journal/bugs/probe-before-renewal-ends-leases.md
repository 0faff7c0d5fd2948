# A probe before an explicit renewal ended leases in an overload

## Found by

Further seeds of the simulated `cpu-starvation` and `renewal-overload`, and a bisection, by a model.

## Symptom

`cpu-starvation` lost 1 to 7 of about 1,100 leases in 8 of 12 seeds. Release 0.4.0 passed all eight of those that it ran. CI runs one seed, which passed.
After [a later change](paused-client-takes-old-seen-version.md), `renewal-overload` also lost 1 to 46 leases in 5 of 9 seeds.

## Cause

Since [a fix of `Resolve`](renewal-outcome-expires-early.md), an explicit renewal probed if its seen version was over 7 s old. In an overload, answers are that rare or that late.
The probe then waited as long as the renewal did after it, and added to the load. A handle's automatic renewals were not affected.

## Fix

A renewal for a busy owner keeps the wider rule, much as in 0.4.0. No lease was then lost in 20 seeds of `cpu-starvation`, of which one recovered late, or in 18 of `renewal-overload`.

## Test

`TestExplicitRenewalsSeldomLoseALeaseOnStarvedNodes`. Without the fix, 4 of 6 of its seeds lose a lease, and with it 1 of 30.

## Cost

The earlier bug is back in an overload: `Resolve` of such a renewal can expire before its 20 s. That is no wrong answer, and milder than a lost lease.
`TestExplicitRenewalAtABusyOwnerHasASeenVersionThatSuitsResolve` is its expected failure. Longer retention of outcomes would avoid both, at a cost in memory, and was not tried.

## What failed

A credit of 7 s for the age of a busy node's response repaired only `renewal-overload`, in 16 of 18 seeds. It also shortened the retries of every other write after a pause.
