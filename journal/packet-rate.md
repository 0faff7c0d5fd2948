# Fewer packets for each operation

At [full size](target-size.md) the nodes are busy with packets. `bench/packet-rate` reproduces that limit on one machine.

## The path's MTU

A session kept the size of its join, at most 1,400 bytes. [The protocol](../docs/internals/protocol.md#path-mtu) now has probes.

| Choice | Alternative | Reason |
|---|---|---|
| The client searches, and states the size in each header | The node searches, as a QUIC sender does | Nothing acknowledges responses, so only the client sees a loss. The node keeps no state but the size, and a lost packet loses no update. |
| Four sizes in one probe | A binary search | One round trip, and no timer. Sizes that the node's interface rejects cost no packet. An MTU of 9,000 is used to 98%. |
| Only after 16 full packets | At each join | 130,000 workers with small responses would cause 25 million packets. |
| A check is a large and a small answer | Lower the size after any loss | Under congestion that would multiply the packets by up to seven, when they are scarcest. |
| Requests stay at 1,200 bytes | A search in both directions | That holds about 20 reads, and a scheduler has a few for each node. The node's receive buffers stay small. |
| At most 8,800 bytes | 16 KiB or more | It fits all common jumbo frames, and keeps a key within the usage limit of GCM. |
