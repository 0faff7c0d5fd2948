# An exclusion in an old image lost writes that a running member had

## Found by

An independent test, by a model, on real processes.

## Symptom

The controller and one node returned with images from a time when another node was excluded. About half of 200 acknowledged writes were lost, and versions fell, although the node that had them was up.

## Cause

Only the controller stores the end of an exclusion. The seal took the replies of the two members that the old exclusion left, and did not wait for the third.

## Fix

A controller that has restarted without markers raises a [doubt](../doubt.md). A seal of an earlier epoch then needs two `current` copies or all replies.
Waiting for the excluded member only while it is reachable would have passed that test, and lost the same writes beside a network cut.

## Test

`TestOldExclusionDoesNotOutvoteTheMemberWithTheWrites`, and `MUTANT_EXCLUSION_COUNTS_IN_DOUBT`.
