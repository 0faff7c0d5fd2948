# Some restarts wait for an absent member

## Found by

The project's own journal.

## Symptom

A majority runs with intact disks, and [waits](../../docs/operations/operations.md#restarts-while-a-member-is-absent).

## Cause

The running members cannot tell each case from another history, with at most one old disk, in which going on loses a commit.
A owns the partition, S restarts, and X and Y are absent.

| Case | The other history | Counterexample |
|---|---|---|
| A loses power before the exclusion | A and X committed a write, and A has an old disk. | `MUTANT_SEAL_COUNTS_RECOVERING` |
| The excluded X returns without a controller, and B fails | B and the controller are only cut off. After A and X commit, A loses its disk, and B seals alone. | `MUTANT_COMMIT_COUNTS_EXCLUDED` |
| A fails during its handover, without a controller | A and the controller are only cut off. The handover is superseded, and A seals alone. | `MUTANT_COMMIT_SKIPS_OLD_OWNER` |
| Controller of 3: S loses power, or reboots without a witness | S and X committed an entry, and S has an old disk. | `MUTANT_ONE_REPORT_FEWER` |
| Controller of 3: the witness loses power | The witness and X committed an entry, and the witness has an old disk. | The same |
| Controller of 5: S reboots | S, X and Y committed an entry, and S has an old disk. | The same |

## Fix

[One case](remaining-pair-waits-after-power-loss.md) is fixed. For those above, no rule is safe unless it forbids the other history beforehand, and that only moves the wait:

- In rows 1 and 4 to 6, the member would promise not to commit with the absent ones alone. That majority then waits, as it does [for a witness](controller-waits-for-failed-witness.md).
- In rows 2 and 3, no single copy could seal. A reboot beside an absent member would then wait, as in 0.1.0.

Two narrower cases may have a safe rule, which is not built: a witness whose process restarts with a valid marker could keep the ID on disk,
and a rebooted copy could seal alone if the other remaining disk is known to be the damaged one.

## Test

Expected failures: `TestPartitionServesAfterRestartsWhileANodeIsAbsent`, `TestControllerElectsALeaderAfterRestartsWhileAMemberIsAbsent`, `TestChangeWithoutAControllerSurvivesThePreviousOwner`,
`TestMemberRebootsDuringAGroupChangeWhileAnotherIsAbsent`.

## Cost

The waits stay.
