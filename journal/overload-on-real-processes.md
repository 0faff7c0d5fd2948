# Why the scheduler still lost leases

[The scheduler](scheduler.md) passed its simulated scenarios, and failed their full forms on real processes. This entry has the causes, which came from a line of counters for each second from every node and generator.

**The real runs are weak evidence.** The machine had a load average of 35 to 260. For the later runs, its host took 30 to 60% of the CPU time, and capacity varied by a factor of five.
Runs "at a fixed rate" skip the search for the capacity and the history check, and have shorter faults. Each figure is one run, unless a count is given.

## What the limit is

A plain renewal counts from the start of its call, and the next one follows after 5 s. So a lease survives if every third call is served within 14.8 s of the first: **a third of the offered rate is the floor**.
The full `renewal-overload` offers 1.5 times the goodput of a trial with 8,000 leases, which fit in the cache and need no snapshot. With 169,000 leases the nodes served 13,000 of 33,750 a second, or 0.39.
That leaves a sixth for any error in the order. The profile had no single cause: packets 19%, applying entries 16%, snapshots 15%, scrubbing 5%.

## Causes and fixes

| Finding | Evidence | Fix |
|---|---|---|
| A common window undoes the queue's order. With a window of 1 and a round trip of 0.7 s, a connection gets 1.4 renewals a second, and the largest needs 2.8. | Waits in the clients had a mean of 11 s and a maximum of 22 s. | A request that has queued less than the mean gets a larger window. It needs no state and no new field. |
| The window oscillated between 1 and 4 every 3 s. | Queue lengths from 220 to 7,600 | Its gain falls with the delay that it aims at. |
| Work that follows the clock took a starved node's time. | 20% of the profile | Scrubbing and the clock's pace of snapshots slow down 16 times. |
| For 3 s after the start of a starvation, clients had a window of about 3,000, or none. | 45% of the time went to reading and pings, and a round took 1 s. | An overdue attempt shrinks the window to 4, without a message. |
| 3,000 new clients each sent their backlog after the handshake. | 45,000 reads in one node's queue, 15 for each client | The same rule, and such a client keeps its credits until it has heard a window. |
| Their route queries were in the class of renewals, in order of arrival. | Renewals queued for 1.5 s. | Queries take turns of their own, an eighth as long. |
| When a shared read timed out, each follower in turn was sent as an ordinary call. | 3,000 reads a second from each generator, all 14.7 s old, for 15 s after the flood | The newest follower leads, in its leader's class. |
| Background requests ran only in rounds without others, which a busy node never has. | 400 to 1,800 failed reads in a simulated repair | Each round takes 32. |
| Reads yielded to newer ones after 5 s, although order would have served all. | The simulated drain passes in plain order. | They keep their order up to 11 s while the queue advances. |
| A read that would have been late was never sent, even to an idle owner. | 2 of about 90 seeds of the repair | It is sent once calls have no window. |

| `read-flood` at a fixed rate, 2x and 4x | Renewal p99 | Failed calls from 5 s afterwards |
|---|---|---|
| Before | 3.0 and 1.4 s | 4,332 and 8,468 |
| Newest follower, larger windows, the rule for silence, and equal turns for queries | 1.4 and 0.85 s | 0 and 0 |
| The same, with an eighth for queries and the leader's class | 0.69 and 0.62 s | 0 and 0 |

The larger windows and the slower background work showed **no gain** in their one run at 33,750 renewals a second: 44,124 lost leases against 35,941, while the load average doubled. They rest on the counters and the profile.

## The commit queue

Renewals had bypassed the write budget whenever a window was set, so nothing bounded their commits then. Otherwise they were rejected from 200 ms on. On 48 machines, that made 102,000 rejections a second, which doubled the packets of nodes that lacked packets.
One rule replaces both: a light connection's renewals wait until a commit takes 5 s, and are then rejected with a pause. Feeding the commit delay into the windows was rejected on paper: a disk with a latency of 600 ms would limit a client to 7 renewals a second.

A slow learner had deferred renewals until half of their TTL was left, which made them wait 10 to 12 s. It now defers only those within a sixteenth of the TTL after the last one. So a repair no longer ends on a disk that cannot store the ordinary renewals.

## What stays, and why

- **The packet schedule.** Without it, 6 of 6 seeds of the simulated `packet-flood` lost 298 to 853 leases, with 7 to 49 epochs. With it, 4 of 26 seeds missed a limit, and none lost a lease.
- **It does nothing under a real packet limit.** With `bench/limit-packets 20000`, before these fixes, goodput fell to 0.05 and every lease was lost. A node received 2,000 relay probes, 1,500 pings and 2,000 joins a second, but 900 reads.
  Commits took 8 s, so the schedule had no samples. The clients' reaction to silence fills the link by itself, and needs a backoff of several seconds in clients that hold no lease.
- **The write throttle.** On paper, merging it into the budget needs a queue of delayed releases, which is as long as the throttle, and ties accounts to partitions.

## What failed, and wrong guesses

- **Batches were not the cause** of the lost leases. A renewal has a value, so a packet holds two, and larger batches can save under a tenth.
- **A window of 4 up to a delay of 2 s,** instead of 1 s, should have raised goodput. In the simulator it lost 2 leases in 1 of 18 seeds of `cpu-starvation`, because no later renewal can replace one in the node's queue.
- **An eighth of a round for the background,** instead of a fixed amount. The rounds of a node with spare time are tiny, so it gets an eighth of the load, and not the spare time.
- **Estimating a queue's wait from the window and the last latency.** One slow answer made it 48 s where it was 8. The progress of the queue's head is steady.
- **Giving queries only the weight of calls.** With TLS, 3,600 relay probes a second had taken the renewals' 88% from the reads. But after an outage every renewal waits for a query:
  `TestLeasesOfABusyClusterSurviveAShortPowerLoss`, which `-short` skips, lost 7 to 16 leases. Clients without a waiting renewal should lower their queries' class instead.
- **New reads seemed to follow stale ones.** A test for that passed without its fix: the classes differ.

## Results

These are all runs from the first fixes on, over several builds. The host's share of the CPU time is in parentheses, where it was recorded.

| Real processes | Short form | Full form |
|---|---|---|
| `cpu-starvation` | 2 of 3. One lost 1,757 of 8,615 leases (49%). | 1 of 1 |
| `renewal-overload` | 3 of 3 | 0 of 1: none of 82,000 leases was lost, but the generator lagged by 529 ms. Another was stopped in its trials, whose median was 170 ms at 390 renewals a second. |
| `read-flood` | 2 of 2 | 0 of 3, and the generator lagged in each. One collapsed and lost 556 leases (about 60%). The others lost none and recovered, with a renewal p99 of up to 1.8 s (42%) and 1.2 s (12%). |

These have TLS, and a flood of 20 s at four times a fixed rate. They preceded the bound on a new client's first burst, which the first of them prompted. The flood's generator lagged by seconds in each. No history had a wrong answer.

| Servers, clients | Goodput | Renewal p99 | Lost leases of 5,192 | New epochs |
|---|---|---|---|---|
| New, new (30%) | 0.32 | 2.5 s | 0 | 0 |
| 0.3.0, 0.3.0 (35%) | 0.19 | 15 s | 5,635 losses | 36 |
| New, 0.3.0 (47%, and overloaded before the flood) | 0.17 | 5.5 s | 0 | 0 |

| Simulator | Passed | The others |
|---|---|---|
| `TestNoCallOfABusyClusterFailsInARepair`, the last build | 194 of 200, against 187 before | 40 to 585 reads failed. They were not traced. In an earlier seed, they waited in the background class of a node that stayed nearly busy. |
| `TestNoCallOfABusyClusterFailsInFailoversDuringADrain` | 90 of the first 94 | 7 to 1,321 reads failed, while three nodes owned every partition for 10 s. |
| `TestServiceResumesAfterRandomFaultsUnderUnrestrictedLoad` | 5,039 of 5,040 | A backlog behind a replication window of one entry |
| `read-flood` | 17 of 18 | p99 afterwards was 2.1 times its earlier value. |
| `TestBusyFullSizeClusterRecoversFromAClientOutage` | 0 of 10 | [As before](scheduler.md#the-full-size-client-outage). `TestPeakFleetReconnect` on 48 nodes takes 70 s, and failed 2,974 reads, so it cannot replace it yet. |

## Counts

| | 0.3.0 | The scheduler | Now |
|---|---|---|---|
| Mechanisms of the native path | 9 | 4 | 4 |
| Feedback loops among them | 6 | 2 | 2 |
| Their named constants | 35 | 32 | 34: `queryStride`, `maxWindowFactor` and `silentSize` came, and `BackgroundRoundDivisor` went. |

The write budget lost its exception for overload, and gained two constants. Background work and the test for a lost request gained one each. So this made the design work, and no smaller.

## A flood of queries on a busy machine

`TestFloodOfRouteRequestsDoesNotCostAnotherTenantItsLeases` failed once beside a compilation. A query counted as one small request, so each event loop passed on 4,096 of them,
and the shards are suspended while the node looks up routes. A query now counts 16 times in a round. With seven copies of the test at once on 32 cores, `5e3b1cbf` and the build before this change
failed all seven, and this build none. With twelve copies, all still fail. No other factor was tried.
