# A gateway's list returned keys twice during a split

## Found by

An independent test of the clients, by a model.

## Symptom

One in some hundred lists of 100,000 keys had duplicates while partitions split.

## Cause

To bound its memory, the list rewound the right child of a split to a key among the parent's records, which the left child still held.

## Fix

Neither child is rewound below the position of the parent at the split.

## Test

`TestProxyListIsNotRewoundIntoTheRecordsOfASplitPartition`

## Cost

None.
