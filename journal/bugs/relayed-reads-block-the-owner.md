# A burst of large relayed reads silenced the owner

## Found by

A rare failure of `TestRelayedReadsDisplaceNoMessageBetweenMembers`.

## Symptom

As 640 relayed reads of 1 MiB began, the owner sent no heartbeat for 0.6 s, and was failed over.

## Cause

The owner encoded over 64 MiB of responses at once, and then dropped all but the 8 MiB of [the relay's window](relays-displace-heartbeats.md).
In a run that passed, the growth of that queue took over 400 ms.

## Fix

Once a partition has queued 12 MiB of them, a further large relayed `GET` gets `OVERLOADED` before its value is encoded.

## Test

`TestOwnerEncodesFewRelayedValuesBeyondTheWindow`

## Cost

All relays share those 12 MiB.

## What failed

It left [the same stall](large-reads-cause-failover.md) for direct reads and relayed lists.
