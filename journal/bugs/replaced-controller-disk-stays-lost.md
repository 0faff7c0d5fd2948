# One empty controller disk counted as the loss of a majority

## Found by

An independent test of the operator's commands, by a model.

## Symptom

The disk of c1 was replaced, and the cluster was healthy. Then c1 rebooted while c2 returned empty. Every partition was unverified, and a dead node's did not fail over.

## Cause

A member that had caught up cleared `HasLostData` only in memory, and an idle controller wrote no record that would have stored it.

## Fix

The member writes a record when it clears the flag.

## Test

`TestFinishedReplacementOfADiskIsNoLossAfterAReboot`.

## Cost

One log write for each replaced disk.
