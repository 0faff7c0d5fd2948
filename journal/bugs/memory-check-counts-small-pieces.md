# `status` and `partition list` can be wrong

## Found by

A review of the project's own records, by a model.

## Symptom

`status` says that memory suffices for a zone's loss, whose repair then stays incomplete. `partition list` shows an earlier epoch.
Trigger: The free memory is in pieces that are smaller than the partitions. The earlier epoch needs a rollback of the controller.

## Cause

The check compares sums. The earlier epoch [was seen in an audit](../wrong-answers-audit.md): the list shows the controller's map, which has lost changes.

## Fix

**Open.** Proposed: A trial placement for each zone.

## Test

`TestMemoryCheckCountsNoSpaceThatIsSmallerThanACopy` is an expected failure. The earlier epoch has none.
