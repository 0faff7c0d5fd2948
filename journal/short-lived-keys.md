# Cluster keys that last for minutes

## The problem

Whoever knows a cluster key can make a ticket with any rights, and can decrypt the traffic of that key's tickets. [Keys lasted for 25 hours](bugs/former-member-keeps-access.md).
A node cannot tell a forged ticket from an honest one, so the end of a key costs each of its clients a handshake. 130,000 clients must not need those together.

## Options

Only the last was built. [protocol.md](../docs/internals/protocol.md#keys) has its rules.

| Option | Why it lost or won |
|---|---|
| Withdraw the keys when a member's certificate expires or a node is removed | It costs nothing in normal operation, but ends all tickets at once, needs the leader, and leaves a day of traffic exposed. |
| Exchange a ticket for one under the next key, without a handshake | A forged ticket would be exchanged too. |
| The issuer signs each ticket, and nodes check its certificate | Each join would verify a signature, and the issuer's chain would have to fit in a packet or be distributed. The traffic stays exposed. |
| Keys that expire by their age alone | After minutes without a controller there would be no key, and every client would make a handshake with each of its owners. |
| **A new key every 3 minutes, which nodes create if the leader does not** | The handshakes are spread by the clients' existing renewal, also those of 0.4.0. Expiry, removal, a planted key and a paused node all have one bound. |

## The numbers

A ticket lasts for 10 minutes, and a key seals for 3. With the 20 s in which nodes change to a successor, and up to 70 s before a node replaces the leader, a key ends 13.3 to 14.5 minutes after its creation.
A member's links are closed within 15 s of its certificate's end.

Clients renew after 6.25 minutes on average. For 130,000 clients that is 350 handshakes a second. At [0.8 ms each](joined-connections.md#measurements) we compute 0.3 cores for the whole cluster; it was not measured at that size.
A shorter ticket would raise that, and leave less time for an outage: a client renews at least 75 s before it drops its ticket. So an outage of up to 75 s adds no handshake for a busy client,
and one of over 9 minutes is a cold start for all.

A joined connection ends with its ticket, so a Go client's watches and lock waiters move to a new connection every few minutes, and a large upload that is in flight then starts again.

## On real processes

One run of 28 minutes had four nodes with TLS, 400 workers with 2,000 leases, two `lock` commands with a TTL of 5 s and two watches. Half of the clients were those of 0.4.0.
It began with a rolling upgrade from 0.4.0, and the only controller member was killed after 12 minutes. No call failed, no lease ended, the watches missed no event, and both histories passed.
After the upgrade, the nodes together made 15 to 48 handshakes in each 30 s, with no peak at the end of the old key or of the controller. The longest wait of a call was 0.63 s.

A build with tickets of 20 s and a key every 6 s ran for 100 s. A Java client kept its lease of 3 s and got all 2,838 events. Six Go waiters kept their order, and writes of 30 to 60 KB had no failure.

Only the simulator's test presents a forged ticket. Not checked: 130,000 clients, blocked UDP with these lifetimes on real processes, and groups of nodes that are cut from each other for minutes.

## Details that took thought

- **The upgrade.** At the change to version 5, the whole fleet holds tickets of 12 hours under one key. Dropping that key after 10 minutes would end them together.
  So each such ticket ends at a time that a byte of its nonce selects. A forger picks the last, which is still within the bound.
- **Version 4 keeps the long keys.** A node of 0.4.0 would issue tickets of 12 hours under a short-lived key.
- **The sealed expiry stays at 12 hours.** With 10 minutes there, nodes whose wall clocks differ by minutes would refuse each other's tickets. The end of the key uses monotonic clocks.
- **A node's wait starts when it notices that a key is due,** and not at the key's age. Otherwise all nodes would create a key together after a pause of all machines, and displace the keys in use.
- **Keys go to every known node,** since groups of nodes that share no partition would otherwise refuse each other's tickets.
- **A node without a reachable peer creates no key.** It keeps its last one until it returns, but cannot serve meanwhile.
- **The exchange starts with the first key that a node creates,** so a short outage of the controller adds no message.

## TLS resumption

It is gone. A resumed connection outlived its key by up to 24 hours, and closing it with a short-lived key would have given a client without tickets 13 handshakes every few minutes, to save a third of each.
It also [skipped the check of the name](bugs/resumed-session-skips-the-name.md). Since [joined connections](joined-connections.md), only clients with `TCPOnly`, or with a certificate too large for a ticket, resumed sessions.
Their further handshakes now cost a node about 0.8 ms instead of 0.55. [In the simulator](tickets.md#tickets-against-resumption), a reconnecting fleet of such clients had lost 94 to 252 of 2,490 leases without resumption, and 13 to 45 with it.
