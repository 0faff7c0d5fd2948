# `lease revoke --holder` and the hint of `restore` missed permits and read locks

## Found by

Reviews of shared keys, by a model.

## Symptom

The permits and read locks of a dead worker stayed until their TTLs ended. The longest TTL that `restore` names could be too short as a lease delay.

## Cause

Holders are hidden records, which no list returned.

## Fix

A list of leases takes `with_holders`. The owner scans both spaces, and ends the page with the scan that ends first. One key can have more holders than a page, so the position has a token too.
A new kind of list would need a merge in each client, and an owner of 0.4.0 would reject it. It was assumed to ignore the flag, [but rejects that too](holder-lists-fail-in-upgrade.md).
The gateway's page token is a key, so `RevokeLeases` finishes its last key beyond the limit.

A backup reads the holders of the shared keys that it omits. If one has the longest TTL, the file states it, and has format 5, which release 0.4.0 cannot restore.
Saving the shared key's record instead would make that release restore it as a plain key, which blocks the semaphore.

## Test

`TestListWithHoldersReturnsEachLeaseOnceInKeyOrder`, `TestRevokeLeasesEndsPermitsAndReadLocks`, `test_revoke_leases_ends_read_locks_beyond_one_page` and `TestLongestTTLIncludesTheHoldersOfSharedKeys`
