# The independent audit

**Problem.** The simulator and `epochkv verify` share one history checker, and their authors knew the code. A wrong assumption
would be in both. [The audit](../audit/README.md) was written from the documentation alone.

## Choices

| Question | Choice | Instead of |
|---|---|---|
| Clocks of several recorders | Each has its own keys and one monotonic clock. A proxy in the process isolates a single holder. | Shared keys with intervals widened by the skew, which hides short violations. Not built. |
| Cost of the search | At most 4 workers on a tag, new tags every 5,000 requests, and an unknown write takes its version from the first read that shows its value. No search has timed out. | Long-lived keys, on which unknown writes pile up. Not built. |
| When the 10 s apply | For each partition, from the fault log and its members | The controller's health, which would let it excuse itself. Whole episodes, of which half were exempt, two real outages among them. |
| Meeting an epoch change of a few milliseconds | 12 workers request changes for 5 s around the fault. On `5d39168` that stopped a partition in 5 of 5 outages of the controller. | One change every 4 s, which did so in 1 of 5 |
| Power loss on one machine | ext4 on a loop device, shut down without flushing | SIGKILL, which keeps the page cache |

## Does it find bugs?

Ten bugs planted in commit `c0a9659`, with `run-local DIRECTORY 10m 7` of that commit, unless a seed is named. The unmodified code passes that run.

| Bug | Main rules reported |
|---|---|
| `acknowledge-on-one-copy` | linearizable, watch-gap |
| `skip-read-confirmation` | None with seed 7; old-epoch with seeds 9, 19 and 57, selected afterwards because they cut an owner from other nodes but not from the recorder |
| `skip-fsync` | linearizable, token-order, lease-overlap, epoch-reuse |
| `seal-with-one-reply` | linearizable, first-outcome, failover-bound |
| `child-restarts-versions` | linearizable, token-order, lease-overlap |
| `forget-request-outcomes` | linearizable, token-identity, watch-source |
| `expire-early` | early-expiry, lease-overlap |
| `watch-skips-event` | watch-gap |
| `lock-granted-to-expired-waiter` | expired-waiter, which needs time without faults: 3 s between episodes hid it |
| `trust-any-marker` | linearizable and watch-gap with seed 505; none with seed 439. Both were selected for their old disks. |

`trust-any-marker` escaped until three things had changed: an old disk keeps the marker, the lagging member is killed rather than paused, and the
image is seconds old. The first change alone, and the first two together, did not catch it in one run each.

Ten entries of a real trace were altered, and one check of that copy reported each.

| Alteration | Rule |
|---|---|
| A stale read; a lost write | linearizable |
| A lowered token; a second holder; a renewal after a revocation | token-order; lease-overlap; ended-lease |
| An answer under an old epoch; a removed event | old-epoch; watch-gap |
| An outcome forgotten within 20 s; a repetition that applies again after 8 minutes | outcome-retention; first-outcome |
| A wait of 11 s during an outage of the controller | failover-bound |

## What it found

No run had a wrong answer, on one machine or on 20. Every finding of the runs on 20 came from reading waits and logs that the checker had accepted.

| Commit, on 20 machines | Operations | Episodes | Longest wait within the bound's conditions |
|---|---|---|---|
| `7b9b915` | 9.7 million | 71 | |
| `c0a9659` | 6.6 million | 67 | 3.0 s |
| `abe0b8b`, ended early for a fix | 4.9 million | 50 | 6.7 s |
| `cc30813`, likewise | 1.9 million | 18 | 1.8 s |
| [`5bd2ba2`](../docs/guarantees.md#the-independent-audit) | 5.6 million | 63 | 7.5 s |

A run of `0e12087` was abandoned unchecked after 9 minutes, for the last fix. The last three plans were selected beforehand, for having every kind of fault three times.

| Finding | Result |
|---|---|
| After an operator's move, a partition kept two copies in one rack for minutes. Two losses of that rack stopped it for 17 and 40 s. | Fixed: the move's pin had blocked diversity. |
| The controller lost its majority during an automatic handover, and later during a move. The partitions waited 30 and 34 s, and the load lost 938 and 299 leases. | Postponing changes only narrowed it. Fixed by [provisional service](provisional-service.md): in 11 outages during bursts, the longest wait was 0.75 s. |
| On `abe0b8b`, `node remove` found no leader for 12 s, although three of five members were healthy. Repeated with a killed owner, that was two defects, each without a failover for the whole cut of 20 s: a leader that the surviving copies cannot reach, and a leader whose majority includes a stalled disk. | [Fixed](../docs/controller.md#partial-cuts). Eight variants failed before, and wait at most 1.8 s now. |
| One of 100,000 simulator seeds on `cc30813` placed no partition. A node that was drained before the first placement did not count as registered. | Fixed |
| A watch cursor from before a move to a node without a copy gets `HISTORY_LOST`, if the partition had a write in between. | Documented |
| Deletes do not always make room under a quota at once: a put can be refused just after them. It succeeded within 22 ms in 40 trials. | The documentation and its test were changed to "within a second"; the system is unchanged. |
| On `5bd2ba2`, two single deliveries of a watch over HTTP took 7.5 and 14.2 s. The second ended before the slow disk that exempted its episode began. | Open. An untested guess is TCP backoff after the recorder has stopped reading on purpose. Exemptions should begin with their fault, which needs its time in the fault log. |

With a random choice between `5d39168` and the new code at each process start, 31 outages of the controller with faults on nodes gave no violation in 743,000 operations.
One idempotency key was repeated up to its limit, across a split: it gave the first outcome after 597 s, and was a new write after 605 s.

## Wrong guesses in the checker

The first runs shared four cores with other jobs, at a load average of up to 130. Each of these was reported as a violation first.

| Guess | Correction |
|---|---|
| One `Lock` gets one token | It queues again if its grant expires before its first renewal. It must then last a TTL, and return its last token. |
| A list is one request | Lists of several pages took up to 14.5 s. The bound applies to each page. |
| A failed gRPC call is the node's failure | The recorder's own handshake had timed out. Calls now wait for the connection. |
| A TTL counts from the end of an episode | Partitions served 4 and 6 s later. The tight bound on expiry starts 5 s after an episode. |
| A server has exited 1 s after a failed write | It drains its HTTP calls for 2 s or more. The script left it down, and the next episode took a second copy. The script now waits. |
| 3 s between episodes suffice | A second node failed while the first was still starting, and waits passed 10 s. Plans keep 12 s. |

On separate machines, an HTTP or gRPC call to a node that had lost power got no reset, and waited for its whole timeout. That counted as waits of up to 8.9 s.
The recorder now uses TCP keepalive.
