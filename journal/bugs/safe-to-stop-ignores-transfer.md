# `safe-to-stop` ignored a transfer in progress

## Found by

An independent test of the controller's commands, by a model.

## Symptom

During a drain, the check accepted a partition's owner together with the node that was receiving its copy. The move finished, both lost their disks, and the partition was lost.

## Cause

The check counted only the members of the active epoch.

## Fix

While any partition has a change or a draining member, at most one node passes. That also covers the moves of a drain that have not begun, and needs no new field, so it works against older controllers. Counting the learner as a member would do neither.

## Test

`TestSafeToStopCountsDisksThatAreAboutToMatter`.

## Cost

A check of several nodes waits for unrelated moves, splits and drains. A move that the controller plans after the check remains unknown to it.
