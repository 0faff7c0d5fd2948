# One tenant's prefix permit made another tenant's permits stale

## Found by

An independent test, by a model.

## Symptom

With 63 common bytes in their prefixes, 20 of 20 puts of one tenant got 428 after the other had fetched a permit for its own prefix.

## Cause

The lengths of marked prefixes were a mask of 64 bits, so a longer prefix was cut.

## Fix

A generation of marks keeps a list of up to 64 lengths of any size, and ends when that is full. So the lookups for a key stay bounded.

That still let one tenant end two generations with 129 marks, which made every permit of the partition stale. A full list now ends nothing: it takes every length up to 128 bytes,
and cuts longer prefixes to a multiple of 64. A key then needs at most 256 lookups in a generation, and only tenants whose prefixes share 128 bytes can affect each other that way
(`TestMarksOfPrefixesOfManyLengthsOvertakeNoOtherKey`). 65,536 marks still raise the floor for all.

## Test

`TestMarkOfALongPrefixCoversOnlyItsKeys`
