# Nodes that were declared lost served after a rollback

## Found by

The project's own manual, by reasoning, and then an independent test, by a model, on real processes.

## Symptom

Two members were declared lost, and the loss was accepted. The controller returned to earlier images, and those two started first. They served stale reads, and versions fell from about 6.3e15 to 5.
By reasoning, two declarations after a rollback also let a former owner seal alone.

## Cause

The two nodes had valid markers, and the old registry had their incarnations, so both copies were `current`. A former owner's process likewise still counted as having every commit.

## Fix

A marker counts only for a copy that has stored an epoch with the latest [doubt](../doubt.md). In doubt, a sole remaining member needs `accept-loss`.

## Test

`TestNodesWhoseDeclarationOfLossIsUndoneDoNotServe`, `TestFormerOwnerDoesNotSealAloneAfterTwoDeclarationsOfLoss`, and the searches with `DOUBT LOST`.
