# After a diverged owner stopped, the controller blamed the correct copies

## Found by

An independent test of the fixes for diverged copies, by a model, with an edited log that had valid checksums.

## Symptom

`status` advised emptying both correct nodes. Once the diverged node had returned, the next handover selected it, and it served wrong values.

## Cause

A replica kept reporting its mismatch with the previous owner until its next comparison. Together with the recorded outlier, that outvoted the new owner, and the record kept the result.

## Fix

From cluster version 3 on, a node reports a mismatch only in the epoch of that comparison, as it does a match. The controller ignores one in a report from an earlier epoch.
Below that version, the bug is open.

## Test

`TestMismatchIsReportedOnlyInItsEpoch`, `TestMismatchWithThePreviousOwnerBlamesNoCorrectCopy`.
The expected failure is `TestMismatchWithThePreviousOwnerBlamesNoCorrectCopyBelowClusterVersion3`.

## Cost

Between an epoch change and the next comparison, only the controller knows of a diverged replica, as after that replica's restart.

## What failed

The same rule at every cluster version. Below version 3 no record replaces the report, so a second failover within 5 s selected a diverged replica.
Another independent test, by a model, showed that in 3 of 3 runs.

## Still open after an upgrade

A third independent test, by a model, upgraded a diverged owner last. In 8 of 14 runs, `status` then blamed its correct successor at version 3, and that node's restart led to wrong reads.
By the code, the controller records a report that was built at version 2. No run showed it if the owner stayed stopped for 7 s. No fix was tried.
`TestMismatchFromBeforeClusterVersion3BlamesNoCorrectCopy` is the expected failure. It models that report, and not the upgrade.

## Outcome

Ended. No server runs below cluster version 3, an outlier of an earlier epoch has no vote, and the change to version 4 [replaces old records](../diverged-successor.md).
`TestMismatchFromBeforeClusterVersion3BlamesNoCorrectCopy`, `TestOutliersThatMayBeTheCorrectCopiesPreventTheMigration`.
