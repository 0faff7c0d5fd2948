# A longer path to the replicas throttled all clients for two minutes

## Found by

An independent test with a recorded history, by a model.

## Symptom

One of three racks was 100 ms away, and a near one was killed. At 1,300 calls a second, calls waited up to 12 s. After a rise of all round trips
by 100 ms, over half of the reads failed, and a later failover ended leases.

## Cause

The [packet schedule](../pauses.md) took the longer path for a queue, and its base round trip rose by only 0.5 ms a second.

## Fix

If the delay stays above its target for 5 s under a limit, and varies by less than 150 ms, the lowest of those round trips becomes the base, and the pauses end.
A queue would have drained, or caused retransmissions. In both cases the longest wait is now below 5 s, and no lease ends.

## Test

`TestPacketPauseEndsIfThePathHasOnlyBecomeLonger`, `TestPacketPauseLastsWhileTheNetworkDelayVaries`. The simulator's `packet-flood` passes 24 of 24 seeds, as before.

## Cost

A standing queue that neither drains nor delays every confirmation of an interval by a retransmission now counts as distance. A real packet limit was not tested.
Calls can still be shed for 8 s after the rise. [A rise by 60 to 80 ms](slightly-longer-path-throttles-clients.md) is not covered.

## What failed

A tolerance of 10 ms fixed only the first case. After a rise on an open connection, the pacing of its writes adds up to 100 ms.
