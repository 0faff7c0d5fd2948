# Tokens fell or repeated if `accept-loss` closely followed another version jump

## Found by

The project's own review.

## Symptom

After a restore, token 1099514110190 was followed by 1099511627778. After two accepted losses, one token was issued twice.

## Cause

The controller learned of a jump only from the owner's next report. If every copy was lost before that, the next jump started from the old base.

## Fix

`restore` commits its version floor in the controller before it raises any version, also for a test copy.
The activation of an epoch that accepts loss commits its jump, and that epoch serves nothing earlier.

## Test

`TestAcceptedLossPassesAnUnreportedEarlierOne`, `TestVersionFloorIsCommittedForEveryPartition`, `TestRestoreCommitsItsVersionFloorFirst`.

## Cost

A new administrative call, which a restore skips if a controller of an earlier release rejects it.

## What failed

Adding 2^40 to the base of every loss after the first. It can jump by 2^41, which a later restore does not pass.

Below cluster version 3, the first fix ignored every rejection of the floor. On real processes, a restore thus went on after the controller's loss of a majority.
It now ignores only the answers of 0.1.0 and 0.2.0 to an unknown call: `TestOnlyAnEarlierReleaseMayRejectTheVersionFloor`.
