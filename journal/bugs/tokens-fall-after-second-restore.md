# Tokens fell when a newer backup was restored after an older one

## Found by

An independent test of backup, restore and upgrades, by a model.

## Symptom

The second successor granted token 1099512914950 after the first had granted 1099542317843. A fence then accepted the stale holder and rejected the real one.

## Cause

The floor added the age of the file, so a newer file gave a lower floor at the same time.

## Fix

The floor no longer depends on which of a cluster's backups is used: time counts from a fixed origin, and the highest version is rounded up to a multiple of 2^48. It is never below the earlier formula, so it also exceeds restores by earlier releases. A cluster whose versions cross such a multiple between two backups is the exception: restoring the newer and then the older of those needs `--above-version`.

## Test

`TestLaterRestoreOfAnyBackupOfAClusterHasAHigherFloor`. `TestRestoreOfAnAncestorsBackupHasAHigherFloor` is an expected failure.

## Cost

Each restore in a chain adds up to 2^48 and the time since 2027, so tokens have 15 digits after a restore.

## What failed

A fixed origin alone moves the bug to the other order, because the older file has the lower highest version. A floor of time alone would also cover a return to an ancestor's backup after two chained restores, but it must outrun the 2^40 of an accepted loss. In nanoseconds it does so after 18 minutes, and passes 2^53 after 104 days, where resources that compare tokens as floating-point numbers go wrong. A file cannot know of later generations, so that case still needs `--above-version`.

One more step of 2^48 for each `--also-replaces` was rejected on paper: a later restore that names fewer clusters would then lower the tokens.

## Outcome

Release 0.4.0 has [one floor and one delay](../recovery-floor-and-delay.md). The floor depends on the time alone, for an accepted loss too, which removes the objection above.
`TestRestoreOfAnAncestorsBackupHasAHigherFloor` passes, now against the controller, and so does `TestReturnToAnAncestorsBackupRaisesTheVersions` on real processes.
