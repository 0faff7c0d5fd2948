# A recovery raised the cluster version above nodes of 0.4.0

## Found by

An independent test, by a model.

## Symptom

With upgraded controller members and a node of 0.4.0, `controller recover` raised the version to 5, in 9 of 9 runs. That node then rejected appends, could not restart, and stalled the upgrade. No release has this bug.

## Cause

The leader took the lowest version of the registered nodes, and a recovered registry is empty at first.

## Fix

Outside a migration, no version rises while the registry is empty, before the running nodes have had the time to report, or while the map lacks a partition. A complete map names every node that has a copy, also a stopped one.

The early raise had also brought the doubt that a recovery from outdated disks needs. Now the raise to version 5 brings one in every recovered group. A cluster that was recovered under 0.4.0 pays for that with one doubt at its upgrade.

We read the other decisions that visit the registry. Placement, removals, declarations of loss and registrations with an empty disk already wait for a complete map or for the reports.
A recovered leader can create a cluster key before it has heard of the existing ones, which it then merges.

Still possible: a stopped node of 0.4.0 that has no copy, and that no running node has stored, is unknown. It must be upgraded before it starts.

## Test

`TestRecoveredControllerRaisesNoVersionAboveANode`. `TestRaiseToVersion5WithoutPartitionsRaisesADoubt` expected a raise over an empty registry. It now expects none, and checks the doubt once new nodes have registered.
