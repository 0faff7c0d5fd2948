# The independent audit

**Problem.** The simulator and `epochkv verify` share one history checker, and their authors knew the code. A wrong assumption
would be in both. [The audit](../audit/README.md) was written from the documentation alone.

## Choices

| Question | Choice | Instead of |
|---|---|---|
| Clocks of several recorders | Each has its own keys and one monotonic clock. A proxy in the process isolates a single holder. | Shared keys with intervals widened by the skew, which hides short violations. Not built. |
| Cost of the search | At most 4 workers on a tag, new tags every 5,000 requests, and an unknown write takes its version from the first read that shows its value. No search has timed out. | Long-lived keys, on which unknown writes pile up. Not built. |
| When the 10 s apply | From the fault log and the members of partitions | The controller's health, which would let it excuse itself |
| Power loss on one machine | ext4 on a loop device, shut down without flushing | SIGKILL, which keeps the page cache |

## Does it find bugs?

Ten planted bugs, one run of 15 episodes each, with 3 s between episodes and more moves than by default.

| Bug | Main rules reported |
|---|---|
| `acknowledge-on-one-copy` | linearizable, watch-gap |
| `skip-read-confirmation` | old-epoch. Ordinary clients saw nothing wrong. |
| `skip-fsync`, `seal-with-one-reply` | failover-bound, final-health: the cluster stopped serving |
| `child-restarts-versions` | linearizable, token-order, lease-overlap |
| `forget-request-outcomes` | linearizable, token-identity, watch-source |
| `expire-early` | early-expiry, lease-overlap |
| `watch-skips-event` | watch-gap |
| `lock-granted-to-expired-waiter` | None, because that rule needs time without faults. With the default 12 s: expired-waiter. |
| `trust-any-marker` | None. |

## What it found

No wrong answer, and two statements that the documentation made too broadly:

- Reads and writes do not go on without a controller majority in a partition whose planned change is sealed and not yet activated.
- A watch cursor from before a move to a node without a copy gets `HISTORY_LOST`, if the partition had a write in between.

## Wrong guesses in the checker

The runs shared four cores with other jobs, at a load average of up to 130. Each of these was reported as a violation first.

| Guess | Correction |
|---|---|
| One `Lock` gets one token | It queues again if its grant expires before its first renewal. It must then last a TTL, and return its last token. |
| A list is one request | Lists of several pages took up to 14.5 s. The bound applies to each page. |
| A failed gRPC call is the node's failure | The recorder's own handshake had timed out. Calls now wait for the connection. |
| A TTL counts from the end of an episode | Partitions served 4 and 6 s later. The tight bound on expiry starts 5 s after an episode. |
| 3 s between episodes suffice | A second node failed while the first was still starting, and waits passed 10 s. Plans keep 12 s. |
