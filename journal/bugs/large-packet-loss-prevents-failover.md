# An owner whose links dropped large packets was never replaced

## Found by

An independent test of 0.4.0, by a model.

## Symptom

The path between one node and its peers dropped packets above 1,400 bytes, without ICMP. After one write of 2 KB, that node's partitions took no write for 39 to 90 s of a fault of 90 s.
`status` said that all partitions served. Release 0.3.0 failed over in a second.

## Cause

TCP aborts the stalled connection after 2 s, which the failure detector forgives while the peer answers UDP heartbeats. The next connection carried one small echo before it stalled
on the same entry, and that echo restarted the 3 s of grace. Small packets stood for the health of the whole path.

## Fix

The first message after a link's failure is padded to 9 KiB, which exceeds a jumbo frame. A connection is ordered, so no echo passes until the path carries full packets.
The peer becomes unreachable 3 s after the stall, and stays so for as long as the fault lasts.

Two other designs were rejected by reasoning, and not built:

- Grace only once in a row. The peer would still be reachable for 500 ms on each new connection, and for good once no large entry is due. Balancing would then give it partitions again.
- An owner that reports a fault when it has committed nothing for seconds. An overload looks the same, and load alone must change no owner.

The padding costs 9 KiB for each failed connection, and no format changes: 0.4.0 ignores the field. It is sent once, not until its echo, because a congested link carries thousands of messages in a round trip.

**At first a replacement lost the padding.** An independent test, by a model, began the fault on the owner's two links 1 to 8 s apart, and no put succeeded for 15 to over 30 s in 4 of 6 runs.
A second after each failure, the shared connection replaces the one with the padding, which is no link failure, so small heartbeats passed. Each link was then reachable for 3 s and unreachable for 0.1 to 0.3 s,
and the failover needs both at once. The host now reports each replacement before the new connection's first message, which is padded too. The same test then waited for 3 s in three of three runs.

Padding every message to an unreachable peer would have needed no change of the host. But a congested peer can be unreachable too, and is sent thousands.

## Test

`TestOwnerWhoseLinksDropLargePacketsIsReplaced`, for which the simulator's links can stall on a large message. The original case, on real processes, passes too.
`TestPeerStaysUnreachableIfItsPaddedMessageIsLostWithAReplacedConnection` and `TestTwoServersMoveToOneConnectionWithoutAFailure` cover the replacement.
