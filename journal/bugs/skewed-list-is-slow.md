# A list of keys with one tag outlasted `RequestTimeout`

## Found by

An independent test of the Go client, by a model.

## Symptom

A `List` of 100,000 keys of one tag, under an untagged prefix on 512 partitions, took over a minute with a round trip of 2 ms.

## Cause

Each partition had a fixed share of a page, here 8 records for each round trip. The timeout applied to each page.

## Fix

The share of the partition that has kept a page short doubles, up to a page. `RequestTimeout` limits a whole `List`.

## Test

`TestListOfOnePartitionsKeysTakesFewRoundTrips`, `TestRequestTimeoutLimitsAWholeList`

## Cost

Such a partition can buffer a page. A `List` that needs longer than `RequestTimeout` needs a deadline, or a `Lister`.
