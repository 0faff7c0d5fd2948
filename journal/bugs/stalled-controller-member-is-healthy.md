# A controller member with a stalled disk counted as healthy and ready

## Found by

An independent test of the operator's tools, by a model.

## Symptom

A follower's write had waited for 10 s. `status` was healthy and `/readyz` gave 200, but the leader's failure left no leader.

## Cause

Both looked only at messages, and such a member answers heartbeats.

## Fix

A member whose oldest write has waited for 4 s is not ready, and says so in its messages. `status` then reports `disk_stalled`. No election depends on that.
A stall shows only once the member has something to write, which `safe-to-stop` causes.

## Test

`TestMemberWithAStalledDiskIsNeitherReadyNorHealthy`.

## Cost

One field each in the members' messages and in their status.

## Still open

A second test, also by a model, found an idle member healthy and ready 12 s into a stall. The expected failure is `TestIdleMemberWithAStalledDiskIsNotReady`.
An idle node has the same gap: `TestIdleNodeReportsItsStalledDiskWithoutAProbe`. A fix needs periodic writes on every idle process, and none was tried.

## Outcome

Both tests pass. The leader proposes an empty entry after 30 s without one, so snapshots reclaim it like any other. A node appends an empty record if its log has not grown for 4 s.
