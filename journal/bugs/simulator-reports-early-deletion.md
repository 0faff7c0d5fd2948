# The simulator reported a deletion that was right

## Found by

The project's own sweep of 204,800 seeds. An independent review, by a model, found the cause.

## Symptom

`random-replica-reads`, seed 880235048 of release 0.2.0: "deleted its copy before three other members were current".

## Cause

The fault was the observer's. A node acknowledged an entry as current in the step in which it exited, and the observer skipped the last step of a dead process.

## Fix

A clean exit is observed too. With only that change, the seed passes on release 0.2.0.

## Test

`TestObserverSeesTheLastStepOfAnExitingNode`.

## Cost

None.
