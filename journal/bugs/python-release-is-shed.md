# An overloaded node shed Python's releases

## Found by

The project's own review of the seen version.

## Symptom

While a node shed reads, `release` raised `OverloadedError` at its timeout, and the lease stayed until its expiry.

## Cause

A node sheds no release, but each Python write first read its seen version.

## Fix

A release goes without a seen version if it has none after 1.5 s, or half its timeout. Tokens are never reused, so a late attempt releases
no other lease. The read stays, because it lets the client learn of a restore before it sends the write.

## Test

`test_release_passes_a_node_that_sheds_reads`.

## Cost

Such a release can wait for 1.5 s by default. If it is also the client's first call after a restore, its outcome is unknown.
