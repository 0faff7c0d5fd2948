# Tokens fell or repeated if `accept-loss` closely followed another version jump

## Found by

The project's own review. An independent test of mixed releases, by a model, found it again with the `restore` of 0.2.0.

## Symptom

After a restore, token 1099514110190 was followed by 1099511627778. After two accepted losses, one token was issued twice.

## Cause

The controller learned of a jump only from the owner's next report. If every copy was lost before that, the next jump started from the old base.

## Fix

`restore` commits its version floor in the controller before it raises any version, also for a test copy.
The activation of an epoch that accepts loss commits its jump, and that epoch serves nothing earlier.

Earlier commands commit no floor. At cluster version 3, an owner therefore answers `RAISE_VERSION` with `OVERLOADED`, and requests the floor in its reports,
until the controller confirms it. Below that version, only the current command is safe.

## Test

`TestAcceptedLossPassesAnUnreportedEarlierOne`, `TestVersionFloorIsCommittedForEveryPartition`, `TestRestoreCommitsItsVersionFloorFirst`,
`TestAcceptedLossPassesAVersionThatOnlyTheOwnerWasSent`, `TestAcceptedLossPassesAVersionRaisedDuringAControllerOutage`, `TestVersionRaiseToACommittedFloorNeedsNoController`.
`TestVersionRaiseWaitsForTheControllerBelowClusterVersion3` is an expected failure.

## Cost

A new administrative call, which a restore skips if a controller of an earlier release rejects it.
One field each in requests, reports and map updates. An earlier command's `RAISE_VERSION` needs the controller, and a retry at each node.

## What failed

Adding 2^40 to the base of every loss after the first. It can jump by 2^41, which a later restore does not pass.

Below cluster version 3, the first fix ignored every rejection of the floor. On real processes, a restore thus went on after the controller's loss of a majority.
It now ignores only the answers of 0.1.0 and 0.2.0 to an unknown call: `TestOnlyAnEarlierReleaseMayRejectTheVersionFloor`.

At first the owner asked the controller for the current command too. An independent test showed that `restore` then failed
beside an owner that was cut from the controller. The command now states in its request that the floor is committed.

No complete fix exists for an earlier command below cluster version 3. An owner of 0.2.0 acknowledges its raise at once, without asking the controller.
A newer owner cannot always wait either, since a leader of 0.2.0 confirms no floor.

## Outcome

Release 0.4.0 has [one floor and one delay](../recovery-floor-and-delay.md). An accepted loss needs no knowledge of earlier jumps, so the call, the flag and both fields are gone.
Servers reject the commands of earlier releases: `TestVersionRaiseNeedsACurrentCommand`, `TestRecoveryCallsOfEarlierCommandsNameTheUpgrade`.
