# A forward jump of a node's clock makes two holds overlap

## Found by

The project's own documents. A review by a model reproduced it.

## Symptom

After one jump of the owner's clock, a lease of 1 s was granted again 32 to 69 ms before the first holder's deadline.

## Cause

The lease clock counts up to 100 ms for a jump, because it cannot tell one from a stall. The holder gives up only 1% and 5 ms.

## Fix

A lease expires 100 ms after its deadline, which covers one jump of any size between two renewals. No margin covers any number of jumps:
they amount to a clock that runs fast, which the promise excludes. The simulator's lease check no longer allows for a run's first jump.

## Test

`TestClockJumpDoesNotShortenALease`.

## Cost

An abandoned lease, or an unrenewed grant, passes on 100 ms later.
