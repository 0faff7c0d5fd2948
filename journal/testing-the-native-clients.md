# An independent test of the Python and Java clients

Both pass the conformance suite. A model that wrote neither read them against [the safety rules](../docs/internals/writing-a-client.md#rules-for-safety),
and used them from packages installed outside the checkout, on real processes of a busy machine.

## Bugs

| Client | Bug | State |
|---|---|---|
| Python | A put right after `task.cancel()` was overwritten by the cancelled one. Its barrier arose only when the task resumed. | Fixed |
| Python | That fix missed a write that had expired in the same iteration of the loop as its cancellation. | Fixed |
| Python | A `__del__` that closed a client on the loop's thread deadlocked all blocking clients and their renewals. | Fixed |
| Python | A signal's exception in `lock` leaked a self-renewing lease: 22 of 4,919 interruptions. | Fixed: 0 of 6,410 |
| Python | Port 72936 dialed port 7400. | Fixed |
| Java | A watch of a key with an unpaired surrogate closed the whole client, and ended its leases. | Fixed |
| Python | Wrong TLS settings fail only at the timeout. | [Fixed later](bugs/python-reports-tls-settings-late.md) |
| Java | A connection that only the node has lost before its greeting delays lists and watches for 15 s. | [Fixed](bugs/java-waits-for-half-open-connection.md) |

Reading found the first three, and the histories below showed none of the fixed bugs. Two smaller differences remain: Java's `clusterId("0")` means any cluster,
and Java applies a put in a session that has ended, whose key is then removed. Go's code does the same, and Python raises.

## Histories under faults

One process of each language ran six writers with random timeouts and cancellations, a reader, a list of 5,000 keys, a prefix watch that often resumed from its cursor, and three contenders for locks.
The checker required equal events in both watches, each key's writes once and in order, every acknowledged write and no failed one among them, no stale read, whole lists, and no two valid handles of a lock.

| Runs | Faults | Operations | Violations |
|---|---|---|---|
| 4, of which 3 with TLS; 240 s | 133: among them 17 kills, 26 splits and 29 pauses of a client, and moves, pauses of nodes and packet loss | 49,315 writes, of which 7,178 unknown; 13,541 reads; 570 lists; 365 resumptions; 1,255 locks, of which 38 lost | 0 |
| 9 with TLS; 285 s | Mostly dropped datagrams from one node, and resets of only its side of connections | 34,657 writes | 0 |

A package with a long validity and a new request ID for each retry failed the checker. Only the second kind of run showed its duplicates.

An earlier run of the second kind reported 17 missing events, and its history was not kept. The output of one more was lost. The watches had then stopped 8 s after the load.
With 25 s, Java's watch was still behind at 8 s in four of nine runs, and always caught up. So that was very probably the delay in the last row above, and no gap.

## Single cases that held

- **Java's datagrams,** through a relay that reordered all packets, duplicated 10% and lost 1%: 1,260 values of up to 15 KB were right, with 7,977 continuations. None of 447 sealed packets repeated a header, and so a nonce.
- **Another cluster on the same ports** got no write from either client, and their leases ended.
- **TLS:** both rejected an address that the certificate lacks, and another authority.
- **Python:** 160 locked increments by 8 forked children, up to 50 interrupted puts with late attempts, 608 cancelled locks without a leak, and a loop that was blocked past a TTL.
- **Java:** 50 blocked callbacks delayed no renewal.
- **Manuals:** all Python examples of this release and of 0.3.0, with its endpoints, and Java's first. About 70 bad inputs failed at once, except wrong endpoints and the cases above.
- **Six test files of the Python package of 0.3.0:** 61 tests passed. 19 failed on the new delay after a revocation, 9 concern its private modules, threads or fork errors, and 2 failed because the copy had lost its symbolic links. One file did not import.

`internal/security/ticket` and the Go client's `reassembly.go` were only read, with no finding.

Not tried: a suspend of the machine, a restore, an outage beyond the 27 s of outcomes, the renewal of certificates or tickets, and other versions than Python 3.11 and Java 17.
