# Two recovering controller members waited for a removed one

## Found by

The randomized test of the controller's group, at seed 1308.

## Symptom

One member missed a replacement, and another then lost its disk. Both waited for the removed member, although the new voter ran.

## Cause

They probed only their configured peers and the voters that they knew. Only the new voter knew the present group.

## Fix

A recovery also probes every member that it has just heard from.

## Test

`TestRecoveryLearnsTheGroupFromAVoterThatItDoesNotKnow`.

## Cost

None.
