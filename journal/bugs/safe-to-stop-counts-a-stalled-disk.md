# `safe-to-stop` counted a controller member whose disk was stalled

## Found by

An independent test of the operator's tools, by a model.

## Symptom

After the approved stop of another member and an owner, no failover committed.

## Cause

An idle controller writes nothing, so a follower's log was current however long its disk had stalled.

## Fix

The check makes the leader propose an empty command, and counts only members that store it. The stop of a node needs its commit too.

## Test

`TestControllerMemberCountsOnlyIfItStoresANewEntry`, `TestLogProbeCommitsOneCommandAfterItsRevision`.

## Cost

A new administrative call, and one log entry for each check. A leader of an earlier release lacks the call, and gets the former check.

## What failed

As an independent test showed, the check counted a learner that had not started as a voter, because its state is `unreachable`,
and so refused a safe stop. The group's status now has `is_learner`: `TestStatusIdentifiesALearnerThatIsUnreachable`,
`TestSafeToStopCountsDisksThatAreAboutToMatter`.
