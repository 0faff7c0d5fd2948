# `safe-to-stop` and `node remove` passed the owner of a rolled-back partition

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The controller had lost a move, and `status` said to restart no node. Both commands still passed the real owner. Its stop ended the partition, and the chance of a backup.

## Cause

Both trusted the outdated map, in which that node had no copy.

## Fix

While a partition is rolled back or unverified, `safe-to-stop` passes no node, and the controller starts no drain and removes no node without `--lost`.

## Test

`TestOwnerOfALostMoveIsNeitherDrainedNorRemoved`, `TestSafeToStopCountsDisksThatAreAboutToMatter`.

## Cost

Unrelated nodes are refused too. A restart that a remedy calls for must omit the check.
