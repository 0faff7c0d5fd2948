# Native protocol version 3

This is a specification for features that are not built yet: credits, pings, route revisions, tickets, push streams, sessions, new
kinds of lock, and etcd namespaces. Nothing here is measured. When a part is built, its text moves to `docs/internals/protocol.md`,
and this entry records what had to change.

## The problem

Seven features need new messages, and they are built side by side. Separate revisions would give clients 2^7 combinations to
negotiate, and Python and Java clients cannot start while the protocol moves. Version 2 also makes both sides infer from timing
what the other side knows: whether a node is down or busy, whether a route has changed, whether a watcher will return.

## Options

| Option | Verdict |
|---|---|
| A flag in `Hello` for each feature, as `accepts_datagrams` | No. Every client would need a fallback for every feature, and each pair a test. |
| New frames with a fixed layout | No. No protobuf function takes over 1.7% of a node's CPU time, and small clients need generated code. |
| QUIC | No. quic-go took 62 µs for each request in [the comparison](datagram-path.md), against 6. |
| **One version, in the same frames and messages** | Chosen. A server that greets with 3 has everything below. |

## Rules for every part

1. A server speaks 2 and 3. A client sends a field of version 3 only after a greeting with 3, because an owner of 0.3.0 rejects
   unknown fields. A node that relays a request to such an owner removes the fields that only concern the first hop.
2. Only the Go client speaks 2 as well, because gateways use it during a rolling upgrade. Other native clients need 3.
3. **No answer's correctness depends on a credit, a ping, a revision or a stream.** Epochs, request IDs and `seen_version` keep that job,
   and the retry rules do not change. Each new signal is a state, not an increment, so a lost or repeated message does no harm.
4. What is stored or replicated needs cluster version 4. Below it, the operation is `INVALID`, with a message that names the upgrade.
5. A minimal client needs TCP, `ROUTES`, `PING`, the window and the retry rules. Tickets and streams are optional.

## Numbers

Each feature has the same range in every message of `api` and `internal/wire`. The ranges are `reserved` in the messages that several
features extend. To use a number, shorten the reservation. New messages go in the feature's own file.

| Feature | File | Fields | `Operation` | Effect kinds |
|---|---|---|---|---|
| Load control | `flow.proto` | 110 to 119 | | |
| Pings and routes | `route.proto` | 120 to 129 | 32 to 35 | |
| Tickets | `ticket.proto` | 130 to 139 | 36 to 39 | |
| Streams | `stream.proto` | 140 to 149 | 40 to 43 | |
| Sessions and locks | `session.proto` | 150 to 169 | 44 to 55 | 32 to 47 |
| Namespaces | `namespace.proto` | 170 to 179 | 56 to 59 | 48 to 63 |
| Zones, repair and outcomes | The existing files | 180 to 199 | 60 to 63 | 64 to 71 |

An operation stays below 128, because a datagram's reader expects one byte. A stored outcome has four bits for its `Status`, so a
new way for a write to fail reuses a status, and adds a field. A stored record has four free flag bits: `0x10` is for an attachment
to a session, and `0x20` for a shared lock.

## Load control

This part is [built](../docs/internals/protocol.md#overload), and [scheduler.md](scheduler.md) has the reasons. What changed from the proposal:

- `queued_count` is not needed, because every client gets the same window. A credit is one request, not 1,400 bytes.
- `requested_class` replaces `is_background` and `precedes_renewal`. Probes and route queries always have the class of renewals.
- `queued_ms` and the windows in a ping's answer are new. A window does not lapse; its credits return when their attempts are overdue.
- A dropped request gets no answer over TCP either.

## Pings and routes

This part is built, and [differs from the proposal below](pings-and-route-subscriptions.md): a subscription lists epochs instead of one revision,
the answer to a ping has the node's delay, and there is no hash of the endpoints.

`PING` (32) needs no cluster ID, route or credit. The thread that reads it answers it, ahead of every queue. So a node that answers
pings is busy and not down, and the client waits; one that does not is suspected, and the client asks others for routes.
A client pings a node only while a request to it is overdue. A relay that cannot reach the owner answers as today, with `REDIRECT` or `IN_DOUBT`.

| Field | Number | Meaning |
|---|---|---|
| `Response.route_revision` | 120 | In the answer to `PING` and `ROUTES`, and in a `REDIRECT`: the revision up to which the node has the controller's map. |
| `Request.route_revision` | 120 | Makes `ROUTES` return only the routes that have changed since, as `route_changes`. With `wait_ms` it waits for a change, which is the subscription. |
| `Request.partitions` | 121 | Restricts that to these partitions and their descendants. A worker needs 15 of 512. |
| `Request.known_endpoints_hash`, `RouteChanges.endpoints_hash` | 122, 120 | If they match, the response omits the table of endpoints. |
| `Endpoint.zone` | 180 | Lets a client prefer a near node. |

A revision is opaque, and is the same on all nodes, so a client can continue at any. It only saves bytes: a node that does not know
it sends all the routes, and the client keeps the higher epoch of each. Without endpoints, a route takes about 7 bytes, so the 170
that a zone's loss changes fit in one datagram. Route notices and `accepts_route_notices` are retired. A client of version 2 then
learns of a change from `REDIRECT` and its own queries.

## Tickets

This part is built, with the changes in [tickets.md](tickets.md#the-design). What follows is the first proposal.

`TICKET` (36), on a TLS connection to any node, returns `sealed_ticket`, a `secret` of 32 bytes and `expires_in_ms`. The ticket holds the
secret, the identity and rights, the hash of the certificate's authority, and an expiry no later than the certificate's. It is sealed with
AES-GCM under a cluster key, which the controller rotates and sends in the map. The client may then close the connection.

1. The client sends a *join* to a node's UDP port: the ticket, a random `client_nonce`, its `client_spi`, and an HMAC under the secret.
   The join is padded to 1,200 bytes.
2. The node makes an entry with a new random `node_nonce`, and answers with that, its `server_spi` and its name, in fewer bytes.
   An entry that has had no packet is the first to be evicted.
3. Both derive each direction's key with HKDF-SHA256 from the secret, both nonces and the node's name. Only a client that received the
   answer has the keys, which validates its address. A replayed join gets another `node_nonce`, so old packets never decrypt again,
   also after a restart or an eviction. That is what keeps a write's first attempt from arriving twice.
4. Packets keep the ESP layout and replay window of version 2, and carry any request that fits. A response that does not fit is
   `TOO_LARGE` with `needs_connection`, and the client repeats the request over TCP.
5. A lost packet is retried as a new attempt by the ordinary retry rules, so the node keeps no response. It answers an unknown
   `server_spi` with a short unauthenticated notice, on which the client joins again, and keeps the old keys until that succeeds.

Without TLS, the secret is a constant and the ticket is empty, so both modes run the same code. TLS session tickets use a key derived from the same
cluster key, so that a TCP client resumes at any node. `DatagramControl` and `DatagramOffer` are retired: a client of version 2 gets no
`accepts_datagrams`, and uses TCP. The derivation needs a review against RFC 5869, RFC 4106 and RFC 9000, section 8, before it is enabled.

## Streams

Streams are built, and specified in [protocol.md](../docs/internals/protocol.md#streams). The proposal had a byte limit that the client raises, a queue for each watch in the owner, and
a status that ends a watch. [push-streams.md](push-streams.md) says why a fixed window and the plain `WATCH` poll replaced all three.

## Sessions and locks

A session is an ordinary lease, so it needs no new operation to open, renew or close.

| Field or operation | Number | Meaning |
|---|---|---|
| `Request.session`, `TransactionOperation.session`, `Record.session` | 150 | A `Fence`: the session's key and token. It replaces `ttl_ms` in an acquisition or an enqueue, and makes a put ephemeral. |
| `LEASE_TRANSFER` | 44 | With `token` and the successor's `holder`. It ends the lease and grants the next in one entry. The grant is unrenewed, as after a handoff. |
| `LEASE_CLAIM` | 45 | The successor's first renewal, by `holder`. It returns the token. |
| `Request.permit_count` | 151 | The size of a semaphore, in an acquisition or an enqueue. It must equal that of the present holders. |
| `Request.is_shared` | 152 | Takes a read lock. |
| `Response.holders` | 150 | A `Record` for each holder of a shared key, each with its own token and TTL |
| `TransactionOperation.holder`, `ttl_ms` | 151, 152 | Let a transaction acquire, release and transfer. |
| `ListKind` `SESSION` | 16 | The keys that are attached to `session` |
| `Event.actor`, `Record.actor` | 150, 151 | The identity behind a revocation or a fence reset |
| `PeerMessage.session_queries`, `session_answers` | 150, 151 | An owner subscribes to the end of sessions at their partitions' owners. An answer is a linearizable read. |

An attached lease ends only after an answer that its session's token has ended **and its key is free**. A revoked session keeps its
[reservation](revocation.md) until the holder's deadline, and its attachments must wait for that too. The holder's deadline is the session's.

## Namespaces

`NAMESPACE` (56) carries one etcd call, in etcd's own encoding, in `Request.namespace_call` (170), and its result in
`Response.namespace_result` (170). `key` is the namespace's reserved tag, so it is routed, retried and admitted like any request.
A keep-alive is `NAMESPACE_KEEP_ALIVE` (57), which has the class of renewals. An etcd watch is a long poll of its own.

What was built differs: four operations, 56 to 59, carry calls in `value`. [Its entry](etcd-namespaces.md#watches) says why.

## Outcomes

[Not built](disk-space-and-copies.md#stored-outcomes): `Request.acknowledged_sequence` (180) states that the client has the outcomes of all its writes below that sequence. The owner may
drop their results early, but keeps what rejects a late attempt.
