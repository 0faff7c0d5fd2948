# An overlapping restore shortened the lease delay

## Found by

An independent test of the operator's tools, by a model.

## Symptom

`restore --lease-delay 10m` and a `restore` without that flag ran together, and both succeeded. The delay became 3 s, and a lease was granted 5 s into a hold of 600 s.

## Cause

The command checked the phase only at its start. The controller took each later completion for an operator's change of the delay.

## Fix

A command that found the restore awaited sets `keeps_longer_delay`, and the controller then never lowers the delay. The command prints the resulting one.

A second test, also by a model, found that a stated delay was still lost if the other restore completed while its command was writing. That command exited with 5, and a lease was granted 9 s into
a hold of 600 s. The command now sends a stated delay before its first write.

## Test

`TestOverlappingRestoreKeepsTheLongerLeaseDelay`, `TestStatedLeaseDelayAppliesIfAnotherRestoreCompletesFirst`.

## Cost

One field in an administrative call. The delay that an interrupted restore has stated can be shortened only after the completion.

## Still open

The expected failure `TestOverlappingRestoreOfAnEarlierReleaseKeepsTheLongerLeaseDelay` sends the calls of both remaining cases.

- **A command of 0.2.0.** Its completion equals its deliberate change of the delay. A controller that ignored it would break that release's `--lease-delay 0`.
- **Below cluster version 3.** A controller of 0.2.0 rejects the field, and has no conditional write of the delay. The command with the shorter delay cannot see
  what it has overwritten, and the other can have exited by then.

Tried and discarded: the command read the status again just before its completion, and sent the longer delay. Both commands read before either completion was committed.
With two simultaneous commands and servers of 0.2.0, both succeeded and left the shorter delay in 11 of 25 runs, and in 8 of 25 without that change.

## Outcome

Release 0.4.0 has [one floor and one delay](../recovery-floor-and-delay.md). Every command states its delay and its predecessors before it writes, no call of a restore lowers either,
and earlier commands are rejected. `TestOverlappingRestoreOfAnEarlierReleaseKeepsTheLongerLeaseDelay` passes.
