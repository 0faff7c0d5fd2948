# An independent record of delayed and repeated writes, and ordered commands

## Problem

[Permits](write-permits.md) and [the resolution of keyed writes](unknown-keyed-writes.md) claim that no write applies twice, or overwrites a write that its
caller began later. Their own tests follow their design. This check was written without them, and runs on real processes.

## The record

`audit/writeorder` has five callers: HTTP, gRPC, the Python package, the Go client and the commands. In an episode, one of them writes a new key twice through its
own proxy, with a timeout of 0.7 s. The proxy delays the first write or only its retry, drops its response, sends it to two nodes, or holds the bytes of its connection.
After the second write it delivers every attempt to a random node, and again at the end of the run. A watch of all keys gives the order.

The writes are puts, creations, swaps, deletes, transactions, fences and their resets, renewals with values (single, in a batch and in `Pipeline`),
revocations and bulk removals. A third have an idempotency key, and a third of the keys have another writer. The second write often fails or finds no key.
Every few seconds a partition is moved or split, or a node is killed, stopped or paused.

| Cluster and callers | Episodes | First write unknown and overtaken | Violations |
|---|---|---|---|
| 0.3.0: HTTP, gRPC, Python, commands | 648 | 389 | 201 (75, 38, 41, 47) |
| `--allow-unordered-writes`: HTTP, gRPC | 399 | 258 | 192 |
| Python package of 0.3.0 | 186 | 123 | 69, none applied twice |
| Before the fixes below: commands | 480 | 281 | 144 |
| Before the fixes below: Go | 783 | 230 | 2 |
| After them: commands and Go | 1,926 | 837 | 0 |
| All five, 5 minutes, 68 faults | 8,299 | 5,405 | 3 false conditions |
| All five, TLS, 13 minutes | 20,961 | 13,716 | 1 false condition, and 71 that I attribute to the recorder |
| All five, TLS, 12 minutes, 173 faults, with the corrected recorder | 20,014 | 13,253 | 0 |

The proxies end TLS, so it covers only their connections to the nodes. The last run repeated 51,576 requests, the oldest after 12 minutes, when their outcomes were gone.

A false condition is the answer to the second copy of a gRPC swap without a key, whose first copy has applied. It is now a [known issue](../docs/known-issues.md),
and the checker exempts exactly that case.

The 71 were all leases of Python from the run's start, whose last value appeared twice. Their TTL was an hour, so their handles renewed them after 13 to 15 minutes,
and the event of a plain renewal repeats the value. That run did not keep its events, so this is an inference. The corrected recorder has a TTL of 7 days.

The record leaves out three things that the design permits.

- A repeated acquisition can take a free key again.
- A write with a version or token condition can follow a later write that has changed nothing. A bulk removal consists of such writes.
- The native protocol forbids a second copy of a first attempt without an idempotency key. My first proxy made such copies on new connections, and they applied twice.
  I took that for a bug, but neither TCP nor a TCP proxy makes one, and TLS excludes it. The proxy now repeats only retries and keyed writes.

## What it found

1. **Commands had no order.** The Go client resolves an unknown write before its next one, but `epochkv put` exits with status 5 first.
2. **A keyed Go write could follow the same client's `DeletePrefix`.** The list does not wait for such a write, and the removal never visits an absent key.
   A bulk removal now resolves those writes first.

Use by hand found two more.

3. **The remedy in an HTTP batch's rejection was wrong.** It named the header, which a batch rejects.
4. **A bulk removal accepted the permit of a key with its tag, or of any other prefix.** Its own prefix then had no mark. The nonce now binds the permit to its prefix.

## Ordering commands

Only the last option was built.

| Option | Why not |
|---|---|
| Resolve before the exit | The cut that made the write unknown also holds the resolution, and a signal skips it. |
| Keep unknown writes in a file for the next command | The next command can run in another container, or be `curl`. |
| One ordered attempt, then an unordered one, as in Python | That needs a later resolution, so the hole would stay on contended keys. |
| Ordered writes until the timeout: `Config.OrdersWrites` | Chosen. The owner's check exists, and the client has a seen version anyway. |

It has the costs of a permit. Each write stores an outcome, so on a node that has used up its reserve a shrinking `put` or a `txn` waits until its timeout; `delete` of an existing
key still works. A distant command can starve. `--unordered` avoids both. `import` is unchanged.

My first version broke `delete --prefix` for the role `client`, because only the gateway could send `MARK_PREFIX`. The record missed that, since its proxies are administrators.

## Checks by hand

| Check | Result |
|---|---|
| Truncated, doubled, padded and 50 kB permits | 400 within 3 ms |
| A permit of another cluster, or with a future version | 504 within 2 ms |
| A reused permit | The first outcome for the same write, and 428 for another |
| Rights | A key's permit needs the right to read, and a prefix's the right to write. |
| An HTTP writer against 950 or 2,560 unordered writes a second | 227 of 1,672 and 7 of 528 attempts won. With 20 ms between attempts, none of 174 did: it starves, as documented. |
| Python and local commands on those keys | All of 40 and of 20 writes succeeded. |
| Memory | Outcomes are bounded only by the quota. With one of 4 MiB, a node took 821,000 keyed writes, given its exempt 64 MiB, and then rejected more. |
| A keyed Go write without a reserve | `ErrUnknown` at its timeout. The next plain write of the key, and renewals, did not wait. |
| 16 concurrent repetitions of an unknown Go write, among other writes | One version |
| New commands against 0.3.0, with TLS | They work, without the order. |
| The tests of 0.3.0's Python package against new nodes | 144 pass and 22 fail. 21 expect a revoked key to be free at once, and one simulates a node of 0.2.0. |

I see no sound fix for that package. It repeats a write with the same bytes, echoes nothing from a rejection, and names no caller. A node can therefore only reject each
overtaken write, which fails programs that share a key, or accept it.

`TestZeroTokenOfAnEarlierStubIsRejected` holds only because that write lacks a permit. With `if_version` as well, or with `--allow-unordered-writes`, the missing token stays invisible.
