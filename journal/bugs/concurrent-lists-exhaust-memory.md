# Concurrent HTTP or gRPC lists exhaust a node's memory

## Found by

An independent test of rights, tenants and limits, by a model. The project's own journal had named the unbounded pages.

## Symptom

3,000 lists of an empty prefix on 512 partitions crashed their node, and delayed another tenant's renewals for up to 9.6 s before that.
40 lists of large values exceeded the memory bound.

## Cause

A list counted as one call. It started a request for every partition, and kept up to 2 MiB from each.

## Fix

Running lists read at most 16,384 partitions, half of them for one tenant. Others wait for up to 5 s, because a rejection of a tenant's
17th list would fail ordinary use. A list's records count toward `--max-buffered-bytes`. It keeps the first 4 MiB in key order, and
rewinds the partitions whose records it discards.

## Test

`TestListsWaitForTheirIdentitysPartitions`, `TestListsCountTheirRecords`, `TestProxyListKeepsFewRecordsAndMissesNone`,
`TestGatewayListsOfAnEmptyPrefixStayWithinTheMemoryBound`, `TestGatewayListsOfLargeValuesStayWithinTheMemoryBound`.

## Cost

A tenant runs 16 lists of 512 partitions at a time on a node. Large values may be read more than once. A page ends at 100,000 entries.
