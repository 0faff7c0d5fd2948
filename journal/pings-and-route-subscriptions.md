# Pings, route subscriptions and staggered dials

## The problem

The Go client inferred from timing whether a node was busy or down, and whether a request was slow or lost. It had a poll for each owner, three token buckets,
and signs of load such as "prompt" and "slow" answers. Its queries waited in the same queues as calls, so load delayed the evidence.
[In the simulator](simulated-peak.md), queries and probes were over half of what nodes answered after an outage. Datagrams without retransmission
also need a quick way to recognize a loss, and other languages' clients cannot copy so many rules. [The protocol](../docs/internals/protocol.md#failures) now has six.

## Is a request lost or slow?

| Option | Verdict |
|---|---|
| The answer to a ping lists the client's pending requests | Not built. It needs state for each request on the node's hot path, which every queue that drops a request must maintain. |
| A later request of the partition was answered, as before | No. With classes, renewals overtake reads, and a light client has no later request. |
| **The answer has one delay for the whole node** | Chosen. It costs the node one scan in each tick. |

The delay is the longest queue delay plus the oldest wait for a commit, a route or a relayed answer. That second part ends at 2 s, or one partition without a quorum
would stop all retransmissions to its node. The price is that a lost packet costs twice the node's delay, and that a commit of over 4 s gets duplicates.

A stuck state machine must not look alive. We first planned a route revision in the answer, but a stuck node learns no routes. So its reader stops answering 500 ms after the last tick.
An owner that has only lost its quorum still answers, and the client subscribes after 1.25 s without an outcome.

## Epochs instead of revisions

The [proposal](protocol-version-3.md) had one revision for the whole map. A client's cache does not have one: its routes come from different nodes at different times. Nodes also pass routes to each other,
serve provisional epochs, hold only part of a large map, and survive a rollback of the controller. A list of partitions and epochs is right in all these cases, and takes about 4 bytes for each route.

Without route notices, `slow-node-fleet` failed on all four seeds: each worker sent one more request to the slow node that had handed over its partitions. A notice to 130,000 clients without connections is no option.
So a revision remains as a hint. It is appended to ordinary responses for 10 s after a node has lost its last partition, and makes each client ask once. It needs a shared map.

## What we had wrong

- **Pings are not cheap.** A ping costs a packet, like a read, and goes first. In `cpu-starvation` (3 nodes, 165 clients, about 3,850 calls), the limit is 1.2 requests for each call:

  | Change, cumulative | Pings | Route queries | Requests for each call |
  |---|---|---|---|
  | Pings deferred by the node's delay, at most 2 s | 4,051 | 669 | 2.14, and no recovery |
  | At most 8 s; no subscription while a queue explains the wait | 1,786 | 310 | 1.50 |
  | Timeouts lengthened after a pause | 1,216 | 437 | 1.39 |
  | The subscription waits for that timeout too | 1,150 | 287 | 1.33 |
  | One node's delay counts for the others; no second ping at a suspicion | | | Passes on three seeds |

- **A ping does not bypass a full queue of the network interface.** `packet-flood` lost 12 to 18 leases until a node's request for a pause lengthened all timeouts.
- **A reported delay must end.** After a pause of a node it deferred the pings of the next failure. An answer in time now ends it.
- **The rule for reconnects was needed.** We deleted it. After a client outage on 48 nodes, clients then sent 9,954 probes through relays in 2 s, and goodput stayed at 790 of 1,700 calls a second.
  With the rule, and without further pings behind a dial, it passes 1,700 in the third period of 2 s, against the seventh before. But the burst drops 8,175 packets instead of 5,553,
  and begins 4 to 20 needless epochs instead of none. That was measured before the scheduler.
- **Dials for relays starved the search for routes,** since both share one schedule. Routes now go first.

## Results

The longest gap in service, in ms, in `verify --scenario owner-kill --short`. The runs alternated, on two cores of a busy machine.

| Fault | Before | After |
|---|---|---|
| Killed | 63, 77, 34 | 45, 67, 63 |
| Powered off | 544, 609, 596 | 532, 524, 560 |
| Paused | 543, 599, 610 | 578, 536, 528 |
| Cut off | 689, 699, 702 | 677, 711, 770 |

Through gateways, the longest wait of those runs and of `owner-pause` was 777 to 1,060 ms before, and 1,016 to 2,026 ms after. That led to the third item above.
`BenchmarkRenewal`, the core's share of a call, took 227 to 334 ns before and 230 to 432 after, in five alternating runs with medians of 244 and 242.

Seed 1 of the short scenarios at peak, both with tickets and before the scheduler:

| Scenario | Longest renewal, s | Longest read, s | Handshakes |
|---|---|---|---|
| Zone loss | 0.71, then 0.63 | 0.75, then 0.73 | 0 |
| Lossy zone | 2.75, then 1.27 | 1.01, then 1.61 | 0 |
| Reconnect | 9.61, then 7.57 | 9.05, then 11.63 | 23, then 24 |
| Cold start | 0.75, then 0.82 | 12.57, then 3.02 | 629, then 377 |

## Size

| `pool`, `routes` and `budget` | Before | After |
|---|---|---|
| Lines | 2,130 | 2,153, and 20 more with the later fixes |
| Named constants | 37 | 37 |
| Link and health states | 3 and 4 | 4 and 4 |
| Timers | One for each owner, and one for lookups | One |
| Token buckets, besides a proxy's | 3 | 1 |
| Timeout estimators for each node | 2 | 1 |
| Rules that infer load from latencies | 7 | 0 |
| Lines that mention `SingleConnection` | 21 | 19 |

The seven were `admitQuery`, `isLoadExcluded`, `isSuspicionConclusive`, `awaitsFailoverQuery`, `ExtendIfSlow`, the signs of prompt and slow answers, and the higher cost of a query under load.
**The code did not shrink,** although a review had estimated 700 lines. Pings, the search of a single connection and the lost split took what the polls had freed, and the node grew by about 220 lines.
`SingleConnection` shares the schedule of dials and the probes, but keeps its own conditions for leaving an endpoint.

## Not done

- A relay still needs connections in both directions. That is a change of the bulk links.
- A worker dials six nodes that own none of its keys in an outage of 5 s, where a test allowed four, of which at most four are pending at its end. That is the price of finding a survivor within 10 s.
- [Parallel probes once made a storm of single connections worse](bugs/single-connection-tries-endpoints-in-turn.md). The dials are now staggered, and slow down during handshakes, and [a later run](breaking-the-new-mechanisms.md#single-connections-after-a-cut) showed that this was not enough.

## Pauses added up in a light client's timeout

The full `owner-kill` failed in three of four runs: its probe was served up to 11.6 s after a fault, although the failover had taken 0.6 s. The short form has one round, and cannot show that.
We first suspected a dial that the successor's earlier power loss had left half open. A trace of the probe's requests showed instead that it waited for 1.8, 3.1 and then 4.9 s before it pinged the paused owner, and as long again for the answer.

A paused node answers its pings when it resumes, and that answer is a sample of the round trip. A sample counts as at most twice the timeout, so each pause multiplied the timeout, and a client with
two calls in each round never offset that. Successive pauses cost it 2.5, 4.3, 6.8, 10.5 and 15.5 s.

| Option | Why it lost or won |
|---|---|
| No sample from a suspected node | Not built. A path that really has become slow would never be learned. |
| Samples that expire | Not built. It needs a timer's constant, and pauses in quick succession would still add up. |
| **An answer within 200 ms limits the mean and the deviation to 200 ms** | It is evidence about the path, and changes nothing while the estimate is below that. |

One pause can still lengthen the next detection to several seconds. The full scenario then passed in two of two runs.
