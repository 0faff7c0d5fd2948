# `dev --data-dir` never started again after `node remove`

## Found by

An independent test of the command line, by a model.

## Symptom

The second start ended with "n4 exited during the start".

## Cause

`dev` started every process of its layout, and waited for all of them.

## Fix

The exit of a process is no failure if the controller confirms its removal, and such a node is not awaited.

## Test

`TestDevStartsAgainAfterTheRemovalOfANode`.

## Cost

None.
