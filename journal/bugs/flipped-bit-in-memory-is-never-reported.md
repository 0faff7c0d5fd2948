# A flipped bit in a stored record was never reported, and blocked repair and restart

## Found by

An independent test of the core, by a model.

## Symptom

Reads returned the wrong value while `status` was healthy. Peers rejected each snapshot of it, and the node's own snapshot stopped every start.

## Cause

The state hash is a running sum, which nothing compared with the records.

## Fix

A cursor sums what it visits. A node whose snapshot or background scrub finds a difference exits before it has replaced its files, and its restart loads the right data. A stored snapshot with a wrong sum costs only its copy.

Until then, a checksum of 16 bits in the unused half of its length protects each record. A lookup checks the first 8 KiB, and a use of the value the remainder. A mismatch is a panic.

## Test

`TestNodeWithACorruptRecordStopsAndRestartsFromItsDisk`, `TestValueWithAFlippedBitInMemoryIsNotServed`.

## Cost

The scrub hashes up to 4 MiB a second, and a snapshot hashes its records. So does each lookup and each write. A record above 8 KiB takes 8 more bytes.
