# `status` said that its peers reach a dead node

## Found by

An independent test of the operator's tools, by a model.

## Symptom

After a majority loss, a dead node that was only a learner was `silent`, and the remedy was to repair the network.

## Cause

The unverified record kept its plan. A member that had left in the lost move no longer monitored the learner, so it did not report it.

## Fix

A silent node that is no partition's member is `down`, like one without a copy.

## Test

`TestDeadLearnerOfAnUnverifiedRecordIsDown`

## Cost

None.

## What failed

Nothing.
