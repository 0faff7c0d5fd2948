# Nodes learned of a new cluster version late

## Found by

An independent test of upgrades, by a model.

## Symptom

For a second, or while it was cut off from the controller, a node rejected fences, and logged new entries in frames of the old format.

## Cause

Only the answer to a node's own report carried the version.

## Fix

The leader pushes the change. Each peer message carries the version too, and the receiver adopts it before it logs the entries.

## Test

`TestNewClusterVersionIsPushedToEveryNode`, `TestOwnerLearnsTheClusterVersionFromAPeer`.

## Cost

3 bytes in each peer message.
