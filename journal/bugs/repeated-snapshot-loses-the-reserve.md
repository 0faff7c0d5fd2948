# A member with a nearly full disk never completed a received snapshot

## Found by

`TestReceivedSnapshotTakesTheSpaceOfTheReserve`, when an unrelated change shifted its timing.

## Symptom

In 3 of 30 seeds, every transfer after the first failed at its sixth chunk, although the reserve's space would have held it.

## Cause

A node handles an ENOSPC at its next tick. The sender repeated the transfer within that time, and the new receipt shrank the reserve. The tick then made the reserve whole again, so that receipt failed too, and the next began in the same way.

## Fix

A node drops chunks from the ENOSPC on, not only from that tick.

## Test

That test, with `-seeds 40`: 80 of 80 runs pass.
