# The backlog of an outage ended leases

## Found by

The [audit](independent-audit.md)'s background load, and then the simulator.

## Symptom

At 70% of capacity, a power loss of all servers for 9 s ended 578 and 655 of 4,038 leases in two simulated runs.

## Cause

A client had no window until an answer was slow. The schedulers sent 30,000 waiting reads within a second of the restart, six seconds of work,
and again after each redirect. The workers' queries, probes and renewals waited behind them.

## Fix

A call that is over 1 s old gives its owner a window of 32 further attempts, if it has none. A window grows by at most one with each answer.

**Partly open.** Twelve seeds lost 0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 2 and 5 leases. Route queries still take a third of the requests in those seconds:
they are free while the owner counts as down, which it does until its first answer. The audit was not run again.

## Test

`TestBacklogOfAnOutageLeavesGradually`. `TestLeasesOfABusyClusterSurviveAShortPowerLoss` stays an expected failure.

## Cost

After an outage, a backlog of 2,000 calls needs six round trips instead of one. More of its reads are shed: 21,000 to 29,000 calls failed, against 17,000 and 21,000.

## What failed

Without the bound on growth, one prompt answer opened the window to thousands.
