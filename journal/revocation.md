# A revocation keeps the key until the holder's deadline

## The problem

Up to 0.3.0, a revocation removed the lease and granted the key to the next waiter in the same entry. The holder learned of it
at its next renewal, up to 5 s later with the default TTL, or never if it was cut off. So the command that an operator uses on a
misbehaving host made two hosts run one job. The manual listed "nobody revokes the lease" as a condition of promise 6, and both
history checkers exempted revoked keys, which is why no test showed it. The simulator's new scenario `revocation` fails with
the old rule, which is now the mutant `revocation-frees-at-once`.

## Options

Only the third was built. The others were rejected by reading what the clients do, so they have no figures.

| Option | Why not |
|---|---|
| Keep the record, with a flag that invalidates its token | A read would still return the token. A resource that checks tokens by `Get` would accept a revoked one, and `epochkv lock` of 0.3.0, which watches for the token to go, would not stop its command. |
| Replace the record by a lease with a new token that nobody holds | It needs no new state, but every reader sees a leader that does not exist, and anybody can renew that token. |
| **Remove the record, and keep a hidden reservation** | Chosen. Reads, lists, watches and histories show what they showed before. Only the next grant moves. |

## Details that were not obvious

- **The reservation is the waiter with ticket 0.** That key was unused, and a waiter record already has a TTL, a holder and a token,
  and already travels in snapshots and splits. So no encoding changed. It still needs cluster version 4, because an owner of 0.3.0
  would expire it as a waiter and corrupt the queue.
- **Its TTL is the owner's remaining time, rounded up.** Each copy counts it from when it applies the entry, which is later than the
  evaluation, as for a lease. It gets the same 100 ms margin.
- **A put is rejected too.** My first sketch blocked only grants. But waiters stay queued, and the handoff would then have overwritten
  a plain record that a put had created meanwhile.
- **The end of a reservation is a second event.** A scheduler that assigns a job when it sees the release now gets `LEASE_HELD`. With one
  event, it would take that for another worker's success, and nothing would wake it again. The lease's history still has one entry.
- **The client does not acknowledge by itself.** A handle that learns of the loss only cancels a context, and the work may still be
  running. `Release` is the program's statement that it has stopped. It fails with `LEASE_LOST` as before, and frees the key.
  A delete with `if_version` does not count, because its caller may intend to go on if it fails.
- **`lease revoke KEY --immediate` names a token, also for a reserved key.** Without one, it could race with the reservation's end, and
  free the next, live holder's lease at once. A GET with lease times therefore returns the revoked token.

## Cost

One more hash lookup for a write that creates a key, and none for renewals, reads or overwrites.

`spec/lease.pml` checks the rule. Its three mutants free the key at once, round the remaining time down, and accept any token as the acknowledgement.
