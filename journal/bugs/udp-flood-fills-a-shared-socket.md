# A flood of packets fills the socket that renewals share

**Open.**

## Found by

[A review of tickets](../ticket-review.md), by a model.

## Symptom

Packets in the lane of renewals, from a client or from anybody who reaches the port, displace other clients' renewals and the heartbeats. A client can also ask for 16 KiB with each packet.

## Cause

The kernel steers a packet by its unauthenticated header, and drops at the tail of a full socket. Once the node has read a request, its operation decides its class, and its tenant its turn.

## Fix

None was built. These were considered:

| Option | Why it does not suffice |
|---|---|
| End a session that sends reads in the lane of renewals | Its packets still arrive, and a flood can consist of renewals. |
| A socket for heartbeats | Forged heartbeats would fill that one, and nodes of 0.4.0 send theirs in lane 0. |
| A socket for each tenant | The sender chooses the session index in the header. It would isolate honest floods, but nothing else. |
| A rate limit for each source, in eBPF | It needs a privilege that a node lacks, and does not protect the link. |
| A limit on a tenant's response bytes for each second | A node does not know its link's capacity, and a fleet is one tenant. |

## Test

The expected failure `TestFloodInTheLaneOfRenewalsDisplacesNoOtherSession` shows the socket. The large responses have no test.
