# One etcd transaction held a shard for seconds

## Found by

An independent test, by a model. The last row comes from a reading of the code for that fix.

## Symptom

| Request | Effect |
|---|---|
| A deletion of 10,000 keys, and 7,840 ranges over them | No write in the partition for 13 to 16 s, and failovers |
| 100 comparisons of 100 values of 1.4 MB | 2 to 4 failovers |
| 65,536 deletions and 65,536 puts | A minute of the listener's CPU time |
| 367,000 nested transactions, in a native call | 256 MiB of stack and 7 s, in a unit test on busy cores |

## Cause

The budget of a call counted the keys that it found. It omitted the records with an uncommitted deletion that a range passes, and the checksums of the values that it reads.
The listener compared each put with each deletion before the owner's limit applied, and the decoder has no limit on nesting.

## Fix

Both kinds of work count toward the budget of ranges, watches and sweeps, which resume later. Comparisons and deletions cannot, so they have [limits](../size-bounds.md#the-bounds).
The listener accepts 8,192 writes in all branches, and the owner checks the nesting before it decodes. More ranges now end with a remainder, so up to 64 of those share a read.

The first request now succeeds, with a gap of 0.1 s. The others are rejected within 0.1 s.

## Test

`TestRangesThatPassDeletedKeysLeaveRemainders`, `TestDeletionsThatPassDeletedKeysTooOftenAreRejected`, `TestLargeValuesCountTowardTheWorkOfACall`, `TestWritesOfAllBranchesAreCountedBeforeTheyAreCompared`,
`TestNestingAndElementsOfACallAreBoundedBeforeItIsDecoded`, `TestRemaindersOfManyRangesShareTheirReads`

## Cost

A `keys_only` range or a watch over large values needs a round trip for each 16 MiB that it passes.
