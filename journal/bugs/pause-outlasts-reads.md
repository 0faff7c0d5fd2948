# One slow read throttled all later writes

## Found by

[A run at full size](../target-size.md#where-the-time-goes-with-the-changes-of-050), in which storing 66 GB took 300 s instead of 189.

## Symptom

In a load of only writes, one node asked every client for a pause of 3 s, for minutes, while all nodes were mostly idle. A loader with a bounded number of calls soon has them all waiting for that node.

## Cause

The packet schedule measures the network by the confirmations of reads, and adjusted its limit only at one. A loader's only reads are the probes of its first second.
If the last of them took 80 ms, as on a machine with steal time, the limit stayed at 50 batches a second for good.

Release 0.4.0 has the same fault, so its faster run was luck. We had suspected the window that closes on a link's queue, which expires after 2 s without a measurement.

## Fix

A limit ends when only writes have arrived for 250 ms. Reads that arrive and get no confirmation keep it, since that is what a stalled link looks like.

Commits could measure the network too, but a slow disk would then count as a queue.

## Test

`TestPacketPauseEndsIfOnlyWritesFollowASlowRead`. [The journal](../relief-at-full-size.md#the-bulk-load) has the runs on separate machines.
