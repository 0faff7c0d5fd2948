# Spare pages keep an empty node above a small quota

## Found by

Independent tests of the store and the storage, by a model.

## Symptom

With 512 partitions and a quota of 48 MiB, the usage stayed at 1.13 after every key had been deleted.

## Cause

Each table keeps spare pages of each size, which count as used, and nothing released them.

## Fix

A node above three quarters of its memory quota releases them. Leaving them uncounted would have put up to 200 MiB beyond the quota.

## Test

`TestDeletesMakeRoomUnderTheMemoryQuota`.

## Cost

More allocations near the quota.
