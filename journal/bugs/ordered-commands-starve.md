# An ordered read lock or swap starved beside other callers

## Found by

An independent test of the fixes of write order, by a model. No release has it.

## Symptom

At 10 ms from the cluster, 16 of 18 commands timed out: `lease acquire --shared` beside four readers, and `put --if-version` beside four callers whose `if_absent` failed.

## Cause

Both became ordered in this release. Each join or leave changes a shared key's version, and each failed condition is a mark.

## Fix

The owner [defers the failures](../write-invariants.md#order-without-starvation) of a key on which they have overtaken two attempts.
The first fix dropped the check for swaps, which brought [an earlier bug](late-write-follows-write-without-effect.md) back. The second admitted a swap after one rejection, which [did so too](late-swap-follows-later-write.md).

A shared acquisition ignores the other holders: their writes have their own kind of mark, and each join marks its holder's name.
A revocation still overtakes it. `spec/permit.pml` has neither swaps nor shared keys, so only the test of all pairs of writes checks these rules.

Readers with one holder name still overtake each other.

With a `maxDeferral` of 1 s, a swap in a loop with `sleep 1` got no deferral, and starved in 12 of 12 attempts beside one standby. It is now 5 s, so that swap applies at its third attempt.
A writer that gives up after two rejections delays the key's failures by up to that long. A write that would succeed is never deferred, and any change of the key ends the deferral.

**Open:** attempts that are 5 s or more apart still starve. No deferral covers every interval within the 10 s for which a request may wait.
`TestFailedWritesStarveNoSwapWhoseAttemptsAreFiveSecondsApart` is the expected failure.

## Test

`TestFailedWritesStarveNoOrderedWrite`, `TestFailedWritesStarveNoSwapWhoseAttemptsAreASecondApart` and `TestOnlyItsOwnHolderOrARevocationOvertakesASharedAcquisition`.
