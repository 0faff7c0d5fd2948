# A controller of three waits for a failed witness

## Found by

The project's own journal. Release 0.1.0 elected a leader here.

## Symptom

S stops while X is absent, and makes W its witness. W fails, and S and X return with valid markers. They elect no leader.

## Cause

S must claim its shutdown ID from W before it rejoins.

## Fix

None is safe while S and W may go on without X after a reboot of S. Suppose that S and X may also go on without W:

1. W is only paused. S and X commit an entry.
2. X is cut off. S reboots with the disk that it had at its shutdown, which is the one tolerated old disk. W resumes.

S and W now have exactly the state of a reboot without step 1. So they go on, and the entry is lost. One of the two pairs must wait.
In 0.1.0 that was S and W, after one failure and a planned reboot. The present wait takes two failures and a restart.

## Test

`TestControllerElectsALeaderWithoutTheWitnessOfAStoppedMember` is an expected failure. `MUTANT_MARKER_SKIPS_WITNESS` in `spec/controller.pml` removes the wait, and has a counterexample.

## Cost

No leader until W returns, or is removed with `--lost`.

## What failed

Generations do not help: in step 2 only X knows the later one. A refused connection does not prove that W has lost the ID.
