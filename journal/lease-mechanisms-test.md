# An independent test of revocations, lease delays and containment

A model that had written none of the three mechanisms tested them on real processes, on three cores of a busy machine. Each holder recorded
its token and the interval in which it relied on its lease. The check required disjoint intervals and rising tokens for each key.

## [Revocation](revocation.md)

| Promise | Check | Result |
|---|---|---|
| Holders do not overlap, and tokens rise | 16 keys for 150 s, with over 1,300 revoked leases, singly and in bulk. Locks, elections and try-locks in Go, Python, HTTP and `lock`, and the same clients of 0.3.0. Half of the Go and Python holders ignored the loss until their deadlines. 8 kills of a node, 5 of all processes, 11 pauses of a node, 7 of a client, 2 moves, 2 splits and 3 backups. | 2,463 holds, no violation |
| The check can fail | 20 s with `--immediate` | 96 violations in 476 holds |
| Watches and caches follow, and every key becomes free | Observers and caches of both releases in that run | 8,361 observations in order; 32 of 32 cached keys right; 16 of 16 keys free |
| A reserved key rejects writes | Puts, transactions and locks of both releases, with permits, and at the memory quota | As documented |
| A handle ends at any answer that shows its loss | The clients' tests, with a default revocation | **Failed** |

The tests of the last promise had been changed to immediate revocations. With a default one, the holder's own acquisition or put got
`LEASE_HELD` without a token or a version, and its Go or Python handle stayed valid until the next renewal. No second holder resulted.
Both clients now end the handle, and the tests cover a reserved, a free and a taken key.

The history checker accepted such an answer at any time for a key that is revoked at some time. It now requires that the key is absent.
The audit's checker still ends a hold at its revocation, so only the simulator checks that overlap in the test suite. The audit [checks it too now](checks-at-full-strength.md#the-audit).

## [Restores and accepted losses](recovery-floor-and-delay.md)

| Promise | Check | Result |
|---|---|---|
| No overlap across `accept-loss` | Four losses with servers built with the race detector: two disks emptied, and the third 6 s old. Two electors of client-go, whose leader changed in the lost writes, and Go and Python waiters on 8 locks. | 340 holds and terms, no violation, no race report. Every waiting client held locks again. |
| The check can fail | Two losses with a delay of 0 | The leaders overlapped both times. The locks did not, so the next row tests them again. |
| No overlap of lost locks | Three more Go clients on 64 keys that the surviving disk lacks, in one loss for each delay | With 13 s, no violation in 484 holds; with 0, 16 in 427 |
| The delay lasts, also across a move | Delays of 13, 20, 13 and 14 s | First grants after 13.3, 20.2, 13.1 and 14.3 s |
| Concurrent commands, with 13 and 20 s | Each won once | If 20 s won, both succeeded. Otherwise the other failed, and named the delay. Nothing lengthens it then. |
| `shorten-delay` needs the administrator role | Client, monitor and administrator under TLS | Denied, denied, and a grant 3.4 s after `shorten-delay 3s` |
| A backup of 0.3.0 restores whole | 181 records with 30 leases and a fence; separately, an idempotency key | Equal records, higher tokens, and an unknown repetition that applied nothing |

## [Containment](lock-containment.md)

22 commands ran under both releases, as root and unprivileged: a JVM, Go, Python's three kinds of process pool, Node.js, make, git, curl, pipelines,
`timeout`, a daemon, 2,200 stops and continuations, 1,000 queued real-time signals, `vfork`, `exec` from a thread, and others.
Only [ignored signals](bugs/ignored-signal-shortens-write.md) gave different results. `less` and `vi` worked in tmux with Ctrl-Z and `fg`.
Once, the shell's "Stopped" was not on the screen, presumably because `less` left its alternate screen after that line.
An [early Ctrl-Z](bugs/early-suspend-hangs-terminal.md) could hang the terminal.

Three nested locks worked in 18 combinations of modes and users, and around or inside 0.3.0. Filters that denied `ptrace`, namespaces or both gave the
documented mode or status 126. As PID 1, `lock` left none of 20 orphans as a zombie, and 0.3.0 left all.

Seconds in three alternating runs, including the start of `lock`:

| Workload | 0.3.0 | Tracing |
|---|---|---|
| A JVM with 8 threads | 0.83, 0.83, 0.83 | 0.82, 0.83, 0.82 |
| A Go program that allocates | 1.07, 1.09, 0.99 | 1.10, 1.22, 1.08 |
| Python's pools and 50 subprocesses | 0.63, 0.78, 0.79 | 0.92, 0.90, 0.88 |
| Node.js with a worker | 0.24, 0.28, 0.19 | 0.28, 0.28, 0.24 |
| `make -j3` of 60 files | 0.93, 0.84, 0.88 | 0.95, 1.08, 0.97 |
| `git clone` | 0.84, 0.92, 0.90 | 0.94, 0.95, 1.05 |
| `go build` with an empty cache | 9.66, 8.46, 8.80 | 9.28, 8.03, 10.08 |
| 1,000 pipelines in bash | 5.56, 4.15, 4.85 | 7.05, 6.42, 7.22 |

Only a script that does nothing but start processes is much slower, by about 40%. Tracing stays the default.
