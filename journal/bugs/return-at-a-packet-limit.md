# At a packet limit, the return of all clients starved replication, and the overload could last

## Found by

An independent test of the limits, by a model.

## Symptom

Leases with the default TTL ended: 7,000 to 17,000 of 30,000 in four runs. Half of all calls could still fail 87 s after the cut.
Trigger: All clients are cut off for 5 s, and the nodes' links are near their limit of packets.

## Cause

Each client resumed with all its owners at once, with pings, probes and joins. Only replication backs off in the shared queues, so commits took seconds. Each renewal that timed out then added a `RESOLVE` without a pause, and no window closed, because the nodes' own queues were empty. So the links stayed full.

## Fix

[Five invariants](../recovery-invariants.md): resends by deadline, no needless wait before a renewal, one budget, a return in turns, and windows that follow the link's queue.

Clients without UDP still lost leases at a very low packet rate, through [the nodes' own heartbeats](heartbeats-of-stalled-links-fill-the-link.md).

## Test

`TestFleetAtAPacketLimitKeepsItsLeasesAndRecoversFromAnOutage`: the old rules lose 847 of 2,250 leases, and have a p99 of 15 s afterwards. `recovery_test.go` in `internal/clientcore` and `link_window_test.go` test each rule.
