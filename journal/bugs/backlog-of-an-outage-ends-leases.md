# The backlog of an outage ended leases

## Found by

The [audit](../independent-audit.md)'s background load, and then the simulator.

## Symptom

At 70% of capacity, a power loss of all servers for 9 s ended 578 and 655 of 4,038 leases in two simulated runs.

## Cause

A client had no window until an answer was slow. The schedulers sent 30,000 waiting reads within a second of the restart, six seconds of work,
and again after each redirect. The workers' queries, probes and renewals waited behind them.

## Fix

A call that is over 1 s old gives its owner a window of 32 further attempts, if it has none. A window grows by at most one with each answer.

A renewal needs no probe if its seen version suited it at its start. Forty seeds lost no lease. The audit was not run again.

## Test

`TestBacklogOfAnOutageLeavesGradually`, `TestRenewalThatHasWaitedForItsOwnerNeedsNoProbe`, `TestLeasesOfABusyClusterSurviveAShortPowerLoss`

## Cost

After an outage, a backlog of 2,000 calls needs six round trips instead of one. More of its reads can be shed.
A delayed renewal's 20 s for `Resolve` count from the call's start, not from its first attempt.

## What failed

Without the bound on growth, one prompt answer opened the window to thousands.
With the window alone, 6 of 12 seeds lost 1 to 5 leases, and with fewer route queries 4 did.
Omitting the probe for every delayed renewal lost none in 40 seeds, but could leave `Resolve` less than its 20 s.
