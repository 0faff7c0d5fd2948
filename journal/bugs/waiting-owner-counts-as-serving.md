# An owner that awaited a hash match counted as serving

## Found by

An independent test, by a model.

## Symptom

Reads timed out while `status` printed "1 of 1 serving", and `EpochkvPartitionsUnavailable` could not fire. No release has the bug.

## Cause

The controller took the phase of the owner's epoch for its service, and ignored `awaits_hash_comparison` in the same report.

## Fix

The status and the metrics count that partition as not serving, and list `partition_waiting` once a replica differs.
The planner's view is unchanged: the epoch is active, and `partition move` needs that to select another copy.

## Test

`TestOwnerThatAwaitsAHashMatchIsReportedAsNotServing`.
