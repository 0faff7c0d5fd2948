# A deposed member answered that a voter does not exist

## Found by

An independent test of the operator's tools, by a model.

## Symptom

`controller remove c4` exited with 4, "no such controller member", while c4 was a voter.

## Cause

The command trusted the view of the first member that answered.

## Fix

If that view lacks the name, a leader that a majority has confirmed decides.

## Test

`TestOutdatedMemberDoesNotDecideThatAControllerIsUnknown`.

## Cost

Without a leader, an unknown name gives a timeout instead of status 4.
