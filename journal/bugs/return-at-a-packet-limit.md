# At a packet limit, the return of all clients starves replication, and the overload can last

## Found by

An independent test of the limits, by a model.

## Symptom

Leases with the default TTL end: 7,000 to 17,000 of 30,000 in four runs. Half of all calls can still fail 87 s after the cut.
Trigger: All clients are cut off for 5 s, and the nodes' links are near their limit of packets.

## Cause

Each client resumes with all its owners at once, with pings, probes and joins. Only replication backs off in the shared queues, so commits take seconds. Each renewal that times out then adds a `RESOLVE` without a pause, and no window closes, because the nodes' own queues are empty. So the links stay full.

The test's simulated limit applies only to streams, so its clients use TCP.

## Fix

**Open.** Proposed: Spreading the return over 2.5 s, with a window that follows the wait of reads, cut the losses to between 0 and 200 in six runs. It breaks the bound of `TestPingRateOfAnIsolatedWorkerDoesNotDependOnItsOwners`. One budget for all of a client's packets is untried.

## Test

`TestClusterAtAPacketLimitRecoversFromAClientOutage` is an expected failure.
