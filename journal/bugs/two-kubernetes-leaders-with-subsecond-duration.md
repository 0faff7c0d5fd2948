# Two Kubernetes leaders ran if `LeaseDuration` was below a second

## Found by

A review of the code, by a model.

## Symptom

A candidate replaced a working leader at once, and an absent key delayed no election.

## Cause

client-go truncates `LeaseDuration` to whole seconds, and the adapter stored the resulting 0.

## Fix

`Create` and `Update` raise the duration to 1 s, which exceeds the `RenewDeadline` of such an elector.

## Test

`TestLeaderWithASubsecondLeaseDurationIsNotReplacedAtOnce`. `TestEachTermHasAHigherTokenAlthoughTransitionsRepeat` relied on a duration of 0, and now advances its clock.

## Cost

Such a leader is replaced no sooner than 1 s after its last renewal.
