# `safe-to-stop` counted an idle node whose disk was stalled

## Found by

An independent test of the controller, by a model.

## Symptom

With no client writing and one node's file system frozen for 12 s, `safe-to-stop` passed another node. After that stop, a write failed after 20 s. No data was lost.

## Cause

A node detects a stall only during a write, and the check probed only the controller's disks.

## Fix

After the check's log probe, the leader asks each node for a disk probe in its reply to the next report. The node appends an empty record and,
once that is durable, reports the revision of the request. The check counts a remaining node only if that revision is later than the check's start.
Releases 0.1.0 and 0.2.0 skip an empty record, so a downgrade still works. Their nodes report no such revision, and count as before.

## Test

`TestIdleNodeReportsItsStalledDisk`, `TestLogProbeIsConfirmedOnlyByNodesWhoseDisksWork`, `TestSafeToStopCountsDisksThatAreAboutToMatter`.
On real processes, with delayed writes at one idle node, the check exits with 3 instead of 0.

## Cost

One field each in reports, map updates and node statuses. Each check causes a 4 KiB write and a report at every node.
A check fails, and `--wait` repeats it, if that takes a remaining node over 3 s or the leader changes meanwhile.

## What failed

A periodic write was rejected on paper: it misses a recent stall.

## Outcome

`TestIdleNodeReportsItsStalledDiskWithoutAProbe` passes: a node appends an empty record if its log has not grown for 4 s.
