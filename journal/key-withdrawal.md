# Withdrawing a planted cluster key, and authenticating heartbeats

## The problem

[The review](ticket-review.md) left two holes. Keys carried a generation, a list of authorities and a flag that withdrew lower generations, and every process believed all three.
So a member could send a key that omitted its own authority, or had the highest generation, and stay able to make tickets after that authority was replaced.
Anyone who saw a heartbeat could also forge one.

## Keys

| Option | Why it lost or won |
|---|---|
| A bound on the generation | It only moves the highest value. |
| An entry in the controller's log for each withdrawal, as the review suggested | A malicious member can write to that log too. The counter would also fall with a rollback of the controller, which keys otherwise survive. |
| The leader's keys replace the nodes' | A new leader must learn the keys from the nodes, and takes a planted one then. |
| Signatures of the creator | Each member may be the leader, so the receiver still has to judge the signer, and needs its chain. |
| **Each process adds the authorities that it trusts to every key that passes it** | It needs no order and no claim of a sender. Whatever a member sends enters through a process that trusts its authority. |

Only the last was built. [protocol.md](../docs/internals/protocol.md#keys) has the rules. The generation and the flag are gone, and keys are ordered by age.
A sender cannot claim an age below 0, so a planted key now also expires. With the highest generation it had stayed the newest for ever.

What we found while designing it:

- **Relays carried keys both ways without looking at them.** A controller follower that still trusted a removed authority would have passed the withdrawing key to its members,
  since the leader knew only the nodes' authorities and its own. Relays now add theirs, and drop an envelope inside a relayed one.
- **The 20 s of memory belong to the credentials, not to the keyring.** A leader's keyring starts with its term, and would not know of a connection that is about to be closed.
- **Expiry must come before withdrawal.** Otherwise a node that returns after a day with a key from before an added authority would take all later keys for withdrawn.
- One list for a whole keyring, instead of one for each key, has the same fault.

The costs: a withdrawal takes about 30 s instead of 25. A node that was paused during the whole replacement trusts the old authority for 20 s after it wakes, and its old key is valid
again until the second withdrawal that follows. With generations, that key stayed withdrawn. Such a node's open connections give a former member as much.

## Heartbeats

The keys come from the TLS exporter of the link's connection, as the review proposed. A cluster key would have dropped heartbeats whenever two nodes differ in their keys, and two lost ones make a link lossy.

- A sender changes to a connection's key only at its greeting, since the other end has no key before it has finished the handshake.
- A key outlasts its connection by 10 s. Heartbeats matter most while a link stalls, and the kernel ends a stalled connection after 2 s.
- A session's AES-GCM would have shared more code. But its counter stops at 2^26, which a link with recent losses reaches in 39 days, and nothing would replace the key.
- The limit of 256 heartbeats in a tick now counts only authentic ones, so a flood no longer displaces them there. It can still fill the socket's buffer.

The wire formats of both were never released.
