# A controller member of an earlier release became a voter, and then exited

## Found by

An independent test of the operator's tools, by a model.

## Symptom

`controller add` and `bootstrap` succeeded, and left a group that tolerated no failure.

## Cause

A learner acknowledges entries before it applies them, and nothing checked its version.

## Fix

A learner is promoted only if it supports the cluster version, and the command names that wait. `bootstrap` rejects a member of an earlier release.

## Test

`TestLearnerWithAnOutdatedBinaryIsNotPromoted`, `TestBootstrapRejectsAMemberWithAnOutdatedBinary`.

## Cost

None.
