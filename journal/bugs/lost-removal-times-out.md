# With two of five machines gone, `controller remove --lost` always timed out

## Found by

An independent test of the operator's tools, by a model.

## Symptom

Both addresses dropped packets. Each command exited with 5 after 15 s, and had not proposed the removal.

## Cause

The command called the members in turn, and waited 4 s for a silent one four times.

## Fix

It probes all members at once. A follower that times out then gets only the declaration that is repeated in the background.

## Test

`TestLostRemovalWaitsOnlyOnceForSilentMembers`

## Cost

A follower has 4 s to answer instead of three times that.

## What failed

Nothing.
