# Whom a link has reached, and replacing it without a failure

## The problem

In 0.1.0 a link between members lived until TCP failed. That assumption broke in two ways.

**Stale names.** Two nodes restart on each other's IP addresses while DNS still has the old records. The leader's link to n1
then leads to n2, which discards n1's registration reply in silence. The connection is healthy, so nothing resolves the name
again. `epochkv verify --scenario address-swap --short`, built on 0.1.0, got no write through in the 30 s after the names were
right, lost all 16 leases, and saw `status` advise `node remove --lost` for both running nodes.

**Certificates.** A server closes a connection whose certificate has ended. The dialer takes a closed link for a dead peer, so
the documented rotation of the authority failed 24 links and began 8 epochs on 3 nodes with 16 partitions. A dialer never checked
its server again at all.

The checks missed the first because the simulator and the fault proxy mapped an address to one process for good. The second was
known: docs/operations/security.md advised a rolling restart, and no test rotated an authority under load.

## Negotiating the version

A 0.1.0 server accepts only `protocol_version` 1, and a 0.1.0 dialer takes every frame with `call_id` 0 for a rejection. So the old
field became the lowest version, a new one has the highest, and only a dialer that offers 2 is greeted. An old server never
greets, so a dialer cannot wait for the greeting. It states its expectation in `Hello` instead, and the server does the check.

## What identifies the other end

| Option | Assessment |
|---|---|
| The receiver closes on a message for another member | Only peer and Raft messages name a recipient. A report that reaches the wrong controller member is valid there, and earns a hint back to the same link. |
| The member's name | The first plan. Nodes know controller members only by address, and replies go to a bare `reply_address`. Several messages and every `Send` would need a name, which 0.1.0 does not send. |
| The advertised address and the cluster ID (chosen) | Every link already has both, so the check lives in the server and covers every message. |

Only the last was built. It leaves three gaps, each closed separately.

- **Configured addresses** (`--controllers`, `--peers`) can be aliases, and a process on the wrong data directory learns so only
  from another cluster's reply. These messages use `ChannelDiscovery`, which expects nothing. Its connection is dialed again after
  1, 2 and then every 4 s, until a greeting shows the right address and cluster. The same rule leaves a server that accepts and stays silent.
  A link to a 0.1.0 server keeps its connection, because no replacement greets; that costs one dial in 4 s during an upgrade.
- **One advertised address, reused.** A node that advertises a dead node's IP address passes the check. It applied that node's
  map updates, and so advanced its known revision past changes that it had not been sent. An update now names its recipient.
  A starting node of another cluster followed the leader's hints for the dead node. It now ignores them, also with an empty disk.
  Both were found by reading the code, not in a run.
- **One foreign controller member** at a stale name made a starting node exit for good. That now takes a majority of its configured addresses.

`net.Dialer` gives each IP address of a name at least 2 s, which is a link's whole dial timeout, and starts each dial at the
resolver's first. `transport.Rotation` starts after the last one used, and the next attempt begins after 250 ms.

## Certificates

Not reporting the first failure of a link would have hidden the close, but also delayed every failover from a killed owner. So
the dialer replaces the connection first: once a second it compares its certificate with the one it presented, and verifies the
server's again. The link moves when the new connection has been greeted. A server's check runs every 10 s, not 15, and closes
5 s later, so that a dialer which reads its files a second after the server is still in time.

Clients repeat the verification every 2 s. Verified chains are cached for each version of the files, so that costs no signature check.

## Results

| Run | 0.1.0 | Now |
|---|---|---|
| Service after the names of two swapped nodes are right (real processes, two runs) | None in 30 s | 0.9 and 1.2 s |
| A failover after the names of two swapped controller members are right | Not reached | 0.2 and 0.4 s |
| Rotation of the authority: failed links, new epochs | 24, 8 | 0, 0 |
| Expiry of a replaced certificate: failed links | 18 | 0 |

The simulator's `address-swap` passes seeds 1 to 1,000. It calls the production handshake, but models the redial. With a
greeting that echoes the expected address, 20 of 20 seeds fail. That is no planted bug, because a timeout counts as no catch there.

A link that has reached a wrong 0.1.0 server moves only once the right server runs the new code.
