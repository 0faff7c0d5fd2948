# A restart in another zone makes a drain leave its zone

## Found by

An independent test of zones, by a model.

## Symptom

Partitions have two copies in one zone until after the drain.
Trigger: A member of a moving partition crashes or restarts, even with the approval of `safe-to-stop`.

## Cause

`noteAbort` avoids the learner for 10 s, whichever node has caused the abort. The drain then takes the best remaining node at once.

## Fix

**Open.** Proposed: Avoid the learner only if it was the cause, and let a drain wait for a better node that is only avoided.

## Test

`TestDrainKeepsTheCopiesInTheirZoneBesideAnotherZonesRestart` is an expected failure.
