# The invariants of a write's order and outcome

## Problem

Two rounds of repairs each fixed a wrong answer or a starvation by an exemption, and each exemption reopened another case. The third round began with the rules that all those cases break.

| Invariant | Enforced in |
|---|---|
| **Finality.** A caller gets a definite failure only if no attempt with that identity has applied or can apply. | The owner's stored outcome. A gateway or a client that decides by itself, as for an ended session, first stores its decision there. |
| **Order.** An ordered write never applies after an answered write of its key, a failed one included. | `rejectOvertakenWrite`. Its one exemption is the [repeated revocation](bugs/revocation-starves.md). Plain renewals and other shared holders count only where the write could undo them. |
| **A hidden failure costs no lease.** | `repeatConditionalRenewal` restarts the TTL whenever it hides a renewal's false condition. |
| **A release ends its handle,** whether or not it starts. | Go's `call.start` and Java's `send` |

Where progress conflicts with one of them, somebody waits.

## Order without starvation

An owner cannot tell a standby's failed `if_absent` from that of the caller who has just given up a swap. So any rule that lets the swap pass a failure is wrong in one of the two histories.

| Option | Result |
|---|---|
| Never let it pass | A distant swap or transaction starves beside four standbys. |
| Admit it after one rejection (the previous repair) | It passes its caller's later failure, and even the mark of a prefix. |
| Admit it except past a prefix mark | Not built. A late delete still removes a key that its caller has found. |
| Defer all writes of the key | Not built. It would end starvation by successes too, but delay a holder's renewals, and limit a key to the round trip of its slowest writer. |
| **Defer the failures** | Chosen. A deferred write has no answer, so nothing has been overtaken, and the rule of `spec/permit.pml` holds unchanged. |

The deferral begins at the second rejection, because the time between the two measures the caller's round trip, and most conflicts end with the first. It reuses `OVERLOADED`, which every client retries.
It begins only if nothing but failures has overtaken the write, or a transaction that starves on one key would defer the failures of another for ever.

The costs: a swap beside standbys takes three attempts instead of two. Their failures wait for one of its round trips, or up to 5 s and their own backoff if it is given up. A caller whose attempts are 5 s apart still starves. [That limit was 1 s at first](bugs/ordered-commands-starve.md).

Over HTTP, with three nodes and the callers on two cores, in three alternating runs:

| | Before | After |
|---|---|---|
| Attempts of a transaction, 20 or 100 ms apart, beside three standbys | No success in 9 | 3 |
| A standby's longest call, with one transaction given up | 16 ms | 1.1 to 1.4 s |
| The same for another key of the partition | 14 ms | 13 ms |
| Increments of one counter by eight callers with permits, in 4 s | 151 to 168 | 147 to 166 |

## Finality in an ended session

The outcome must be final for the ended session, and leave the idempotency key to the next one.

| Option | Result |
|---|---|
| A final outcome | It [consumes the key](bugs/ended-session-consumes-idempotency-key.md). |
| A provisional outcome | A paused call [passes it](bugs/write-applies-after-lease-lost.md). |
| The gateway fixes the seen version before it reads the session | Not built. It costs every such write a read, and the native clients would each need their own version of it. |
| **A provisional outcome, and a final one under a key that includes the session** | Chosen. Each keyed write in a session costs its owner one more lookup. |

The second outcome is an ordinary record of an idempotency key, so no format changes. The `RESOLVE` names the session in its request ID, which had only to be non-zero, because an owner of release 0.4.0 rejects the session's own fields.
Such an owner stores only the provisional outcome, so the bug lasts until the upgrade is complete.

A write in a session that has neither a permit nor an idempotency key has no identity. A proxy's repetition of it can still get `LEASE_LOST` after the first copy has applied.

## Test

`TestWritesApplyOnceInOrderAndNeverAfterADefiniteFailure` delivers 19 kinds of writes any number of times, at random later steps, among rejections, failures, prefix marks, ended sessions and failovers.
