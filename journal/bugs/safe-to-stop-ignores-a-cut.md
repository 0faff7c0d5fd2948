# `safe-to-stop` ignored a cut between the remaining members

## Found by

An independent test of the operator's commands, by a model.

## Symptom

It passed an owner whose replicas could not reach each other, and the partition stopped with that owner. It passed the controller's leader likewise.

## Cause

The check compared each member only with its owner or leader.

## Fix

It fails if one remaining node lists the other as unreachable. A controller's follower probes the other voters when it is asked for its view, and reports the age of their last messages.
One remaining member must have exchanged messages with a majority since the check began.

## Test

`TestSafeToStopCountsDisksThatAreAboutToMatter`, `TestControllerLeaderIsUnsafeToStopIfItsFollowersAreCutOff`, `TestDescriptionTestsTheLinkBetweenFollowers`.

## Cost

The check of a controller member takes 250 ms longer. A cut between two followers of earlier releases stays unseen.

## What failed

Nothing.
