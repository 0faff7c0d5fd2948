# `controller remove --lost` stalled beside a survivor that was rebooting

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The survivor returned as `recovering`, no leader was elected, and the command exited with 5. Only its repetition succeeded.

## Cause

The command skipped a survivor that did not answer, which then waited for a report from the lost member.

## Fix

While it waits for the removal, the command repeats the declaration on each skipped survivor. That member checks it before it stores it.

## Test

`TestSkippedSurvivorGetsTheDeclarationWhenItReturns`.

## Cost

A survivor that returns after `--timeout` still needs the repetition.
