# A new leader accepted `node remove --lost` without `--force`

## Found by

A review of the code, by a model.

## Symptom

A member had restarted empty, and was silent. After a change of the leader, the owner could be declared lost without `--force`.
If the first connection of a new leader to a running node failed, that node could be declared lost too.

## Cause

A member without a report counted as one with a copy, and a failed link ended the wait for the first report.

## Fix

The call waits 2 s for first reports, whatever the links do. Another member of which the leader has no report then makes it need `--force`.

## Test

`TestLossNeedsForceBesideAMemberThatTheLeaderHasNotHeard`, `TestNewLeaderAwaitsAReportBeforeALossDespiteALinkFailure`.

## Cost

If two members of a partition failed before the leader was elected, the first `--lost` needs `--force` too.
