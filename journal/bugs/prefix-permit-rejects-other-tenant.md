# One tenant's prefix permit made another tenant's permits stale

## Found by

An independent test, by a model.

## Symptom

With 63 common bytes in their prefixes, 20 of 20 puts of one tenant got 428 after the other had fetched a permit for its own prefix.

## Cause

The lengths of marked prefixes were a mask of 64 bits, so a longer prefix was cut.

## Fix

A generation of marks keeps a list of up to 64 lengths of any size, and ends when that is full. So the lookups for a key stay bounded.

## Test

`TestMarkOfALongPrefixCoversOnlyItsKeys`
