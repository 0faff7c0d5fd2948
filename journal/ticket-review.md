# A review of tickets, datagrams and TLS resumption

A model that wrote none of [the design](tickets.md) read its code, and tested it on real processes. It found no repeated nonce, and no way to apply a write twice.
It found five faults in the life cycle and the derivation of keys, of which one is open, and that heartbeats are not authenticated.

## Findings

| Finding | Outcome | Test |
|---|---|---|
| Whoever once had a cluster key kept access for ever, through TLS resumption | Fixed | `TestResumptionsEndWithTheKeyOfTheFirstSession`, and the reactor's `resumption_test.go` |
| A former member got the key that was to exclude it, if `ca.crt` changed on the controller first | Fixed | `TestKeysAreWithdrawnOnceNoRunningNodeTrustsTheAuthority` |
| The end of a controller's outage could end all tickets at once, if the sealing key was 25 hours old by then | Fixed | `TestTicketOutlivesTheEndOfALongOutageOfTheController` |
| Unauthenticated nonces were HKDF's salt, against RFC 5869, section 3.4. No attack is known. | They are now in its info | `TestKeyDerivationMatchesTheProtocol` |
| A member can plant a key that no withdrawal removes | [Fixed later](key-withdrawal.md) | `TestForgedKeyIsWithdrawnWithItsAuthority` |
| Anyone can forge a heartbeat | [Fixed later](key-withdrawal.md) | `TestServerWithTLSDiscardsAForgedHeartbeat` |

### Resumption

A resumed handshake has no signature, so the holder of a cluster key can claim any certificate. Such a session had four ways to outlast its key:

1. Each resumption returned a session under the newest key. RFC 8446, section 4.6.1, warns of this, and only the client applied a limit.
2. The connection could name a member in its `Hello`, and was then sent later keys.
3. The connection stayed open when the key was withdrawn.
4. A `Hello` that was delayed until after the withdrawal got a ticket under the new key.

Each now has a guard. The tests use honest sessions, which a node cannot tell from forged ones; no forgery was built.
Closing resumed connections when their key expires would have been simpler, but would close those of a whole fleet together, twice a day. So they get a random lifetime.
The cost is that a withdrawal closes all resumed connections, and that an expired member's key is useful for up to 49 hours: 25 for the key, and 24 for a connection.

### The order of an authority's removal

The leader judged by its own `ca.crt` alone. In the experiment, the controller dropped the old authority 35 s before two of three nodes, and the third node kept its old certificate.
That node still accepted new tickets 60 s after the last step, so it had the withdrawing key; a node that cannot reach the leader asks a peer to relay its reports.
Now nodes report their authorities, and the leader uses the union. The third node accepted a new ticket 24 s after the last step, and refused those from 36 s on.

### Why two stay open

- **A planted key.** Every process merges the keys of every other, with their generations and authorities. A bound on the generation only moves the highest value.
  A fix needs an order that members cannot choose, such as the index of an entry in the controller's log that records the withdrawal.
- **Heartbeats.** An HMAC under the cluster key would drop heartbeats for up to a second whenever nodes differ in their keys, and two lost ones make a link lossy.
  A key from the link's TLS exporter has no such interval.

## What was read and found sound

| Subject | Reason |
|---|---|
| Nonces of a session | Kind, lane and sequence number are distinct fields of the nonce. A session is derived once on each side: the node draws 128 new bits for each join, and the client forgets its nonce at the first accept. A counter stops at its limit. |
| Nonces of tickets | They have 96 random bits. Ten handshakes a day for each of 130,000 workers are about 2^20 seals for each key. |
| Replay | A restart, an eviction, another node and a renewed ticket all mean another key. A first attempt that is delayed past its retry finds the retry's outcome, or is below the eviction point. |
| Reflection | Each side opens only the other's kinds, and the kind is in the nonce and the additional data. |
| Amplification | An unvalidated address gets one answer, no larger than its packet. RFC 9000, section 8, allows three times as much. No answer causes another from a node. |
| Storage of keys | Only reports and their answers carry them, on members' connections. The leader clears the field in the report that it keeps. The controller's state, backups and the clients' API have no such field. |

These limits are by design. A key is not withdrawn while the controller has no leader. A client whose address changes gets a reset, and joins again.
A validated client can ask for 16 KiB with each request in a packet, without congestion control, and chooses its own lane.
A resumed session accepts another host name than its certificate has, which RFC 8446, section 4.6.1, forbids; the cluster key stands for the name.

## Experiments

Each ran once, on three nodes and three controller members with TLS.

| Experiment | Result |
|---|---|
| A proxy lost 3% of the packets, delayed 4% by up to 3 or 35 s, and duplicated 23%. For each packet it replayed an old one, sent a copy on another recent path or direction, and usually a truncated or changed one. The clients' source ports changed 5 times. Each node, and then the whole cluster, was killed and restarted. At the end it replayed all 77,723 packets. | All 21,087 puts succeeded, and each key still had the version of its put. None of 30 leases was lost. |
| A restart of all processes, and of all but one node | 32 puts took 1.3 s and 1.8 s, over UDP as over TCP. |
| No controller | Old and new clients were served. |
| Two clusters with one authority | A node of the other cluster refused the ticket. |
| A restore at the same addresses | The first write failed with the wrong cluster, and later ones succeeded. Over UDP its outcome was unknown, since a packet had left. |
| `--max-client-connections=2` | Two clients got sessions, two more used TCP, and the fifth was rejected. |
| `--max-client-requests=8`, with 200 writers of one tenant for 3 s | One node rejected 1,413 requests for the tenant's limit with UDP, and 1,395 with TCP. Another tenant's slowest put took 18 and 23 ms. |
| A rolling upgrade from 0.3.0 | Every put succeeded, a lease of 10 s survived, and clients then used UDP. |
| The four fuzz tests of tickets and packets, for 15 s each | No failure |

The existing tests of expired certificates, removed authorities, rights and blocked UDP passed too.

Not checked: a controller's outage of hours on real processes, clock steps, IPv6, the limits on a tenant's bytes over UDP, the memory of queued datagram requests while a node stalls, floods, and timing side channels.
Of the RFCs, only the three passages above were opened, as quoted by others. The usage limits of GCM were not checked against RFC 9001 or RFC 5116.
