# A third copy that has missed writes does not outvote a waiting owner

## Found by

An independent test, by a model.

## Symptom

A restarted owner with a diverged copy waited for a match. The third member returned and caught up. Both replicas were correct, yet the partition was still down when the test ended, after up to 42 s.
Without missed writes it served within 1 s. Release 0.4.0 returned the wrong values instead.

## Cause

The catch-up raises `CopiedIndex`, so `FindDependentVoter` discards the vote. Here the source was the owner against which the member votes, so the copying cannot explain the vote.

## Fix

A copy logs the last node from which it has taken stored entries, and how far it had copied before. It reports both with a mismatch. Entries from the owner alone no longer void a vote against that owner.

With one fault, the owner is then the wrong copy. Otherwise the other replica, which has copied nothing, is wrong by itself, and its fault could reach the returned member only through entries that the owner has applied.
The exception holds for one replica only: two can take the same wrong entry from the owner's disk, below the snapshot from which the owner has loaded a right state. A snapshot has no source, so it still voids the vote.

## Cost

Up to 12 bytes in a copy's state record. Reports without a mismatch are unchanged.

## Test

`TestWaitingOwnerIsOutvotedByACopyThatHasCaughtUpFromIt`, `TestCopiesThatCanShareAFaultOutvoteNoOwner`, `TestCopyReportsTheSourceOfItsEntriesWithAMismatch`. The models have no divergence.
