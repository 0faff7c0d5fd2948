# A backlog of calls delays service for over 10 s after all faults end

## Found by

The simulator's `random` scenario, in its [restored form](../relaxed-tests.md).

## Symptom

In 1 of 1,500 seeds, service took 11.4 s. Only the simulator has shown it.

## Cause

Unbounded bursts leave a backlog, which the cluster serves through a replication window of one entry. That window alone passed 1,500 seeds.

## Fix

**Open.** No attempt is recorded. Another seed of the test showed [a bug of the client](single-connection-leaves-slow-nodes.md).

## Test

`TestServiceResumesAfterRandomFaultsUnderUnrestrictedLoad` is an expected failure, but only with the smallest window, and while the cluster still answers that backlog.
