# Sessions and accepted losses

## The problem

An accepted loss can lose an attached lease. Its holder relies on it for as long as its session is renewed, in another partition, so no fixed lease delay is enough.
Four patches had accumulated: the command revoked all sessions first, after a dry run; an owner renewed no session from before its own version jump;
the controller marked every other lost partition; and a marked partition began its next epoch with a jump. Two wrong answers remained, and both were reproduced on real processes before the change.

| Wrong answer | Test that failed |
|---|---|
| The controller returns to an image without the mark, and the session's disks return. The session is renewed, and a contender has its lease. | `TestAcceptedLossEndsASessionWhoseLostPartitionReturns` |
| A key is attached to an ordinary lease, which the revocation does not list | `TestKeyCannotBeAttachedToAnOrdinaryLease` |

## Why the lost partition must wait

Suppose that partition P grants again while partition Q is lost. Q's disks return, the controller returns to an image from before P's loss, and P's nodes are cut off from both.
For Q and the controller, that is the same as a run in which P has lost nothing and is only cut off. There Q must renew its sessions. So no mark, wherever it is stored, closes the hole:
P may grant only after Q has committed the end of its sessions.

## The rule

**The lease delay of an accepted loss starts only after every session in the cluster has been revoked.** The suspension is in the partition's own log, so every interruption errs on the safe side.
The revocation reads each partition's version first, and starts only the delays of losses up to it. A session that survives in the lost partition needs no rule of its own:
the delay admits no renewal, and the revocation finds it like any other. All four patches are deleted. Their code is in the commits `92a32b11` and `804d1c71`.

| Option | Verdict |
|---|---|
| Nodes store the mark, and the controller adopts it | Fails by the argument above. Not built. |
| Accept all lost partitions in one step | An operator would have to give up data whose disks may return. Not built. |
| The lost partition's owner asks every partition to end its sessions | It needs no command. But a node has only a part of the map, and each failover would end all sessions again unless the progress is replicated. Not built. |
| **Suspend the delay, and let the command start it** | One replicated flag, and one operation |

**The cost.** With several lost partitions, leases resume only after the last one serves, even in a cluster that has never had a session: the evidence for that would be in the lost partitions.
`--skip-partitions` lets the operator state it. If the last partition returns by itself, somebody must run `session revoke-all`, which `status` and each rejected call say.
In exchange, an unavailable partition no longer blocks the recovery of plain keys, and sessions are revoked once instead of once for each lost partition.

## Only a session can be attached to

The Go, Python and Java handles, the gateway and the command line already checked. Only a raw request of the native protocol could name an ordinary lease.

| Option | Verdict |
|---|---|
| The session's partition answers that an ordinary lease has ended | The key would be freed 200 ms after a successful acquisition: two holders with no loss at all. |
| A reserved key prefix, or a bit in the token | Programs may already have leases under any prefix. Tokens are versions, and fences compare them. |
| The owner asks before it grants | A second round trip and a dependency on another partition, for each attachment |
| **A response about a session has a checksum of its key and token, which the attachment must repeat** | Validation checks it with no state. It is not stored. |

The checksum is no signature. A client that computes it for an ordinary lease harms the holder of its own lease, as it could by ignoring a deadline.

## Checks

| Check | Result |
|---|---|
| `spec/session.pml` with `ACCEPTED_LOSS` | 675,592 states without a violation. Its four mutants fail. One of them, which suspends no delay, is the earlier design after the loss of its mark. |
| The simulator's `lost-attachment`, which runs the product's `sessions.RevokeAll` | 300 seeds passed. It kills three mutants in its first seed, and one in its fifth. |
| `accepted-loss`, `host-faults` and `random-sessions` | 200 new seeds each, and 100 of `lost-lease` |

The model has one operator at a time, and neither it nor the scenario has a split during the revocation.

## What I had wrong

- The command first failed if the revocation did. A script that repeats `accept-loss` until it succeeds then never ended, because the repetition is rejected. It now prints a warning.
- To work with only the controller's addresses, the revocation dialled the nodes' advertised ones. That bypassed a tunnel, until `--single-connection` was exempted.
- Three mutants seemed to survive 300 seeds. The scenario had caught them, in words that the search did not recognize as a broken promise.
