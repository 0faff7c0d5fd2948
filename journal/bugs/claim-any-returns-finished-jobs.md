# The recipe `ClaimAny` returned finished jobs

## Found by

An independent test of sessions, by a model.

## Symptom

Without a fault, 7 to 11 of 1,500 jobs were claimed again after their deletion.

## Cause

A list is no snapshot. It showed a job from before its deletion, and lacked the lease from after its release.

## Fix

`claimJob` reads the job's key once it holds the lease, and releases that if the job is gone. That costs one read for each claim.

## Test

`TestJobThatIsFinishedAfterTheListIsNotClaimed`
