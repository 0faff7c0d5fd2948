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

**Open:** a swap whose attempts are over 1 s apart gets no deferral, and starved in 12 of 12 attempts beside one standby. A longer `maxDeferral` would delay the standby's answers by as much, so the guide states the limit.
`TestFailedWritesStarveNoSwapWhoseAttemptsAreASecondApart` is its expected failure.

## Test

`TestFailedWritesStarveNoOrderedWrite` and `TestOnlyItsOwnHolderOrARevocationOvertakesASharedAcquisition`.
