# One handshake for each worker

## The problem

A worker kept a TLS connection to each owner of its leases, about 13 of 48 nodes, and its [datagram sessions](datagram-path.md) ended with those connections.
A failover or a network cut therefore cost handshakes at the worst moment. In the simulator, [they caused every lost lease](simulated-peak.md#causes), and a new owner had to cost about 0.1 ms.

## The design

[protocol.md](../docs/internals/protocol.md#datagrams) has the formats, and [client.md](../docs/internals/client.md#udp) the client's rules.
These were the choices. The alternatives were not built unless a section below says so.

| Choice | Alternative | Reason |
|---|---|---|
| Cluster keys are soft state, which nodes report and the leader merges | An entry in the controller's log | They reach no disk, backup or format, and outlast the loss of the controller. Only a restart of all processes loses them. |
| The ticket comes in the greeting | An operation `TICKET`, as [first specified](protocol-version-3.md#tickets) | It needs no route, right or request, and the first route query shares its round trip. |
| A join has no HMAC | One under the secret | The ticket is authenticated already, and a copied join is as good to an attacker as a forged one. The join's only parameter, its size, enters the key. |
| The node keeps a pending session | A stateless cookie | A cookie lets a replayed first packet create the session again, with the same key, after an eviction. That would apply a first attempt twice. |
| One key for both directions, with the kind in the nonce | A key for each | Go's AES-GCM takes 768 bytes for each key, which is most of a session. |
| A header of our own | ESP's | It has a kind and a lane that the kernel can steer by, and saves the trailer. |
| Sequence numbers for each lane | One counter | Sockets reorder the lanes, so renewals would push waiting reads out of the replay window. |
| Responses of up to 16 KiB span packets | One packet, then TCP | Routes and redirects can exceed a packet, and must cost no handshake in a failover. |
| The second join has 1,200 bytes | Always 1,400, or always 1,200 | The first would leave every client behind WireGuard on TCP. The second costs busy clients a sixth more packets. |
| The client reads ICMP errors | Timeouts only | A killed process would otherwise be noticed after 200 ms instead of at once. |
| A limit on unanswered requests, with the excess on TCP | Congestion control of our own | A client with that many requests is one of few, and TCP batches well. The limit counts from the highest answered call, so losses do not shrink it. |

## Telling blocked UDP from an outage

Both look like silence, and a wrong guess is expensive in either direction. A timeout that moves a client to TCP turns every network cut into the
handshake storm that tickets exist to prevent. No fallback loses leases behind a firewall.

The evidence for a block is that TCP works while UDP does not, at the same time. So one probe for each client competes with joins, and waits 500 ms between
the SYN-ACK and the ClientHello. When a cut ends, the node pays for an accept of TCP and a join, and for no handshake.
