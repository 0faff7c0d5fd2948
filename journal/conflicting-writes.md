# What a late write can undo, and how a client orders it

## Problem

Independent tests of release 0.4.0 found eight wrong answers with two causes.

- An ordered write needed an idempotency key, so the Go client and the gateway generated one. A dozen places took it for the caller's.
- Three predicates exempted operations from the order, each by its own argument about values. All forgot that a deadline is state.

## The identity of an ordered write

Only the last option was built.

| Option | Why not |
|---|---|
| Mark the generated key in the request, and branch in each place | It keeps the dozen branches, adds the key to `WriteID`, and still stores an outcome for 11 minutes, so commands fail at a quota. |
| Send both a request ID and a key, and let new owners ignore the key | A failover between releases would apply a write twice. |
| Let the owner order a request ID | Chosen. The check needs only a seen version, which every write has. |

An ordered call differs from a plain one in one step: after a rejection, the engine gives it a new request ID and the rejection's version. `Resolve`, barriers, quotas and restores need no code for it.

An owner of release 0.4.0 rejects that request. The client then generates a key as before, or goes without the order if that owner would not check it. So the old faults last until the upgrade is complete.

A permit must outlive a request ID, so it keeps its key. The owner recognizes it by its prefix, which needs no new field and suits the gateways of 0.4.0. A replay restarts the TTL of a lease that
lasts, since the caller may count from the repetition, and otherwise succeeds without a TTL. Large results of a transaction still need room for 11 minutes, and get "try again" without it.

## The table

`api/conflict.go` gives each operation the parts that it can undo: the value, and the deadline. Existence is a part of the value, because a separate bit made a plain renewal wait for every put.
Python has a list of four operations instead of a generated copy. Java needs none, since its barriers hold back every call.

| Choice | Reason |
|---|---|
| A revocation with a token is rejected only once. | A holder that renewed in a loop [starved `lease revoke`](bugs/revocation-starves.md). Ignoring only plain renewals, and only without `--immediate`, was not enough. |
| A plain renewal is never ordered. | It undoes nothing, and would be rejected after each failover. |
| The gateway orders the added kinds only at cluster version 5. | Otherwise an old owner could apply a write that a new one has rejected for good. |

## What the tests added

`TestLateOrderedWriteUndoesNoLaterWriteOfAnyKind` delays each of 19 writes beyond each other, in five states of a key. It showed that a failed transaction did not mark the keys that it would acquire. Reading found three more:

- The repetition of a renewal restarts the TTL without a version, so it needs a mark.
- The release of a revoked lease fails, but frees the key. So it is not "certain to fail".
- The owner compared a holder's write with the version of the shared key, which a holder's renewal does not change.

`spec/permit.pml` now has releases and repeated renewals, with a mutant for each rule, and no violation in 165 million states.
The simulator's new scenario `ordered-writes` passed 1,800 seeds. `permits` had no violation in 1,800, of which three never met the rejection that its set-up waits for, as under release 0.4.0.
A record of 3 minutes on real processes, with faults, had no violation, now without the exemption for repeated swaps.

## Cost

A swap with a permit is rejected after another caller's failed swap, now [normally at most twice](bugs/ordered-commands-starve.md). Before that limit, eight gRPC callers that incremented one counter had 294 to 324 successes a second with permits, against 577 to 701 without any identity.
An idempotency key alone gives a swap its identity without the order.
