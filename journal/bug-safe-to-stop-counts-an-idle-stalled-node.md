# `safe-to-stop` counts an idle node whose disk is stalled

## Found by

An independent test of the controller, by a model.

## Symptom

With no client writing and one node's file system frozen for 12 s, `safe-to-stop` passed another node. After that stop, a write failed after 20 s. No data was lost.

## Cause

A node detects a stall only during a write, and the check probes only the controller's disks.

## Fix

None: the bug is open.

## Test

`TestIdleNodeReportsItsStalledDisk`, an expected failure.

## What failed

No fix was tried, for lack of time. A periodic write would still miss a recent stall. The check needs a new request,
through the controller, that makes each remaining node complete a write.
