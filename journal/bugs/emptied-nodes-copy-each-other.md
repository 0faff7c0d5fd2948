# The remedy for two wrong copies refills each from the other

## Found by

An independent test of the changes since 0.2.0, by a model. No release had this remedy.

## Symptom

A diverged owner and a copy rebuilt from it were emptied in turn, as `status` advised. Both were wrong again, and the corrupt value was still served.

## Cause

An emptied node copies the owner. The remedy did not say to make a correct member the owner first, or to empty one node at a time.

## Fix

`status` and the runbook name both steps.

## Test

`TestCopyOfTheOwnerIsNoVoteUntilAllCopiesHaveAgreed`.

## Cost

None.

## What failed

A change to the failover's choice was rejected on paper. Without a majority the controller cannot tell which copy is correct, and its
present choice keeps the data that clients have seen.
