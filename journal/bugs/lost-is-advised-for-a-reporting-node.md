# `status` advised `--lost` for a running node whose registration was lost

## Found by

An independent test of the operator's commands, by a model.

## Symptom

After the loss of a controller majority, `node remove --lost` removed a node that was reporting to the leader.

## Cause

The leader discards such a node's reports, so the node counted as silent.

## Fix

The leader keeps the time of the last discarded report. Within 2 s of it, the command is rejected, and `status` advises only a restart.

## Test

`TestMemberWithALostRegistrationVerifiesNoRecord`.

## Cost

None.

## What failed

Nothing.

A later test got the same advice from a new leader, before the node's first report was due: `TestRemedyAwaitsTheFirstReportOfANode`.
