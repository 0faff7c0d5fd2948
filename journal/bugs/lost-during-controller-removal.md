# `controller remove --lost` during an uncommitted removal blocked the controller for good

## Found by

An independent test of the controller, by a model.

## Symptom

A voter failed while the removal of another was uncommitted. After `--lost` for it nothing committed again, and it could not return empty.

## Cause

The pending group of two needed that voter, and the check counted survivors in the applied group only. The repeated removal was also rejected although its entry was in the log.

## Fix

The check covers pending groups, and advises starting the member empty. A removal that is in the log is reported as waiting.

## Test

`TestMemberThatAPendingRemovalNeedsCannotBeDeclaredLost`.

## Cost

None.
