# Gateway lists request large values for which they have no room

## Found by

`TestGatewayListsOfLargeValuesStayWithinTheMemoryBound`, which failed now and then.

## Symptom

After 40 concurrent lists of 40 values of 1 MiB, a node peaked at 410 to 757 MiB in twelve runs, against a bound of 688. Two of them failed.

## Cause

A list asked every partition for a page of up to 1 MiB, and counted the records only when they arrived. It then discarded all but the first 4 MiB.
So 40 lists ordered 1.6 GB at once. A heap profile at the peak had 190 to 250 MiB in the buffers of responses and connections, and 56 MiB of decoded records.
The first guess, a regression by the bounds on sizes, was wrong: no change had touched this path.

## Fix

A gateway's `LIST` names its room, as [its other reads](../large-responses.md) do. It first accepts 16 KiB of values from each partition. The owner ends a page before
a value that exceeds the limit, and returns that value's size and the highest key below it, so the merge needs no new rule. The list then reserves about 4 MiB for each round, for the
partitions with the lowest keys, and leaves the others alone. The peak is 278 to 462 MiB in twelve runs.

## Test

`TestListEndsJustBeforeAValueThatExceedsItsLimit`, `TestProxyListReservesValuesBeforeItRequestsThem`, and the unchanged test above.

## Cost

A gateway's page with over 16 KiB of values from one partition takes at least one more round trip inside the cluster. Below cluster version 5, lists take no limit.
