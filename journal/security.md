# Rights in certificates, and a scope for outcomes

## Where rights live

| Option | Cost |
|---|---|
| Users and roles in the controller | Replicated state, admin commands, and a cache on each node that must be right while the controller is down |
| A policy file on each node | Nodes disagree while it is distributed |
| In the certificate (chosen) | A change of rights needs a new certificate, and there is no revocation of a single one |

Only the last was built. The rights are one URI among the subject alternative names, because other issuers can set a URI, and
few can set a custom extension. They are parsed once for each native connection. `Authorize` takes 15 ns with three prefixes, and does not
allocate (`go test ./internal/security -bench Authorize`).

Go's `tls.Config` cannot change a client's `RootCAs`, so the client verifies in `VerifyConnection`. That hook gets an empty
`ServerName` for an IP address, which would have skipped the host check silently. The dialer fills it in.

## Checking keys is not enough

Outcomes are stored by routing key, and `a/{t}` and `b/{t}` have the same one. With only the prefix check, tenant b could send
`RESOLVE` for `b/{t}` with a's idempotency key, which is often guessable, and receive the values that a's transaction read. It could also
use the key first, and so make a's write fail.

| Option | Result |
|---|---|
| Bind the outcome to the request's first key | A transaction can start with a shared key and then read a private one |
| Scope by a hash of the rights | A certificate that is renewed with other rights between two attempts makes the write apply twice |
| Scope by a hash of the name (chosen) | Certificates with one name must trust each other |

The scope is mixed in with SHA-256. xxh3 is not built to resist chosen input, and a client knows both scopes. Requests without a scope
keep xxh3. The scope is a field of the request, which the first node overwrites. A held or relayed request is decoded again from its bytes, so
the node encodes it anew first; the gateway's background `RESOLVE` had to carry the scope too.

A first version let every client send `PROBE`, which reveals only a version. A watch starts with probes, so `Watch` on a forbidden prefix
succeeded or failed depending on whether the first poll's refusal came before the last probe's answer. Nothing leaked, but the test
failed in most runs. The probe of a watch now carries its key.

## Errors that arrive

In TLS 1.3 the client finishes its handshake before the server has checked its certificate, and sends its first requests at once. A server
that closes with those unread resets the connection, which can discard the alert. The server therefore reads until the client closes.
A client gives up only when all endpoints, or all copies of the key, have failed. Giving up at the first alert would turn one
node's expired certificate, which a failover repairs, into errors.

## Where to count a tenant's requests

Counting requests and replies in the socket layer was the first plan. It drifts: a relayed request can be lost without a reply.
It also misses the gateway, whose one connection carries all tenants. The owner counts instead, by connection and scope, at the places where it already
counts its queues. Only unread responses are counted at the socket, and only from 16 KiB on.

One tenant flooded one partition from 32 connections, and another renewed a lease there for 5 s. Everything shared four cores of
a machine with a load average above 100, so only large differences mean anything.

| Flood | Longest renewal, limits off | Default limits | With the window factor (3 runs) |
|---|---|---|---|
| Puts of 1 MiB | 0.96 s | 0.55 s | 0.71 to 0.85 s |
| Renewals with 4 KiB | 2.5 s | 7.6 s | 0.49 to 0.59 s |
| Small gets | 0.24 s | 0.31 s | |
| Gets of 1 MiB | the owner was replaced | 0.75 s | |
| The same, never read | the owner was replaced | 0.53 s | |

The wrong guess was that fixed limits below the node's queue sizes suffice. The write window shrinks to what the disks commit in
200 ms, which can be below a tenant's 32 MiB. The flooder then takes each free byte at once, while the other tenant backs off. Now an identity with
less than 64 KiB in flight may write until the window is exceeded eightfold. [Ranks](overload-fairness.md) later replaced that rule.

## Quotas

The memory quota was compared with the encoded size of the records. A quota of 256 MiB now stops at 3.6 million keys with 8-byte values, or
75 bytes a key, of which key and value are 16. Watch history and outcomes stay outside it: renewals fill those, and deletes would not free them.

Two writes could grow without bound at the quota: a renewal with a larger value, and any write with an idempotency key, even a failed one.
Refusing both would break holders whose values vary by a few bytes, and careful deletes. They share a reserve of 1/16 of the partition instead.
Beyond it an idempotency key gets `OVERLOADED`, not `QUOTA_EXCEEDED`: a definite failure would have to be stored, or a delayed attempt could still apply.

## Connections in their handshake

A connection counted toward `--max-connections` only once it had an identity. Silent ones could take the descriptors of the log and of the
links between members, for 5 or 10 s at a time. They now share the same total, plus 128 so that a member can connect to a full node.

| At the limit | Verdict, by argument |
|---|---|
| Refuse the new connection, or stop accepting | Silent connections then keep members out for the whole timeout. |
| A small fixed bound on handshakes | A reconnect storm has tens of thousands of legitimate ones at once. |
| Close the oldest one, once it has had 100 ms | Chosen. Nothing is closed while descriptors remain, and a full node still accepts 1,280 connections a second. |
