# Reads at a replica exceeded the memory bound

## Found by

An independent review, by a model.

## Symptom

1,500 reads just after a put of 1 MB took a replica to 4.7 GiB.

## Cause

A read was charged for the value at its arrival, and answered with a later one.

## Fix

A replica redirects a read whose value has grown by over 1 KiB.

## Test

`TestReplicaReadsOfAGrownValueStayWithinTheMemoryBound`.

## Cost

Such a read takes another round trip.
