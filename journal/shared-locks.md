# Semaphores, read locks and transfers

## The problem

A key had one holder. Schedulers need N, or many readers and one writer, in first-come order, and each holder needs its own token and TTL.

| Option | Verdict |
|---|---|
| Each participant takes an ordinary lease on a key of its own, and waits for the earlier ones, as in ZooKeeper | It needs no new stored state, which was tempting. But the keys need a common `{tag}`, which breaks rights by prefix, and a plain `lock KEY` would not exclude the readers. |
| The key's record lists all holders | Each renewal rewrites all of them, and one record has one deadline. |
| **The key's record counts the holders, and each is a hidden lease** | A token selects the holder, so renewals, releases, expiry, sessions and token conditions run the existing code. The queue is the lock's. |

## Details

- Acquisitions with different permit counts exclude each other. Rejecting them would make it impossible to change the count without an outage.
- One entry admits at most 64 waiters. No list of unfinished handoffs exists, because a failover would lose it. Each admitted waiter renews at once or expires, and either resumes the handoff.
- A holder's renewal does not change the version of its key. Two shortcuts relied on that version: the search for a retry's outcome, and the check of a write permit. Both needed a rule for shared keys.
- Each grant and each expiry of a holder takes a version of its own, so that a watch sees the versions of a key rise.

## Transfers

A release and a grant in one entry would take two versions, which a transaction cannot have, and watchers would see the key as free. So a transfer is one write with a new token.
The successor has the whole TTL to claim it, not the 4 s of a handoff, because it may be a process that has yet to start. A mark on the lease lets only the first claim succeed.
