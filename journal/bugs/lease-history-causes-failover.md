# Queries of lease history fail over a healthy owner

## Found by

A review of the known kinds of bugs, by a model.

## Symptom

With 200,000 ended leases, 1,000 queries took 3 to 6 s, and the owner's heartbeats stopped.

## Cause

Each query scanned all ended leases of the partition.

## Fix

A query uses [the history's index](watches-scan-the-history.md), starts with the newest block, and stops at 100 leases.

## Test

`TestRepeatedQueriesReadOnlyTheBlocksOfTheirKey`.

## Cost

That of the index.
