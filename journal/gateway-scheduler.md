# The gateway on the node's scheduler

This replaces the classes and the shedder of [gateway-connections.md](gateway-connections.md). [Load control](../docs/internals/load-control.md#http-and-grpc) states the rules.

## The problem

HTTP and gRPC had a scheduler of their own: five classes with a fixed order of turns, an estimate of each class's delay, and a shedder with decaying rates for each tenant.
Tenants had no turns, so one tenant's flood delayed all others until they were rejected. And [a gRPC flood's backlog outlasted it](grpc-flood-backlog.md).

## The design

- **Input waits in a `requestqueue.Queue`,** as native requests do. It is a second instance, because the gateway must choose before it reads, and an event loop after.
- **A call is rejected by its own connection's wait.** Fair turns then protect other tenants and established connections without any rule for them.
- **Probation stays, as a cost.** A tenant's newer connections are one more tenant whose turns cost eight times as much. In the scenario a flood's client sends less than a scheduler does, so equal turns cannot tell them apart.
  The background class was rejected on paper: with 3% of the calls' share, one tenant's closed loop would keep every new connection out.
- **The pause follows the overload's duration,** and so is short in a brief one.
- **Releases come in bursts,** from 6 to 16 runnable goroutines, and a late turn reads four times as many frames.

HTTP/2 has a window of its own, `SETTINGS_MAX_CONCURRENT_STREAMS`. It was rejected on paper: a client keeps the calls beyond it for their whole timeout, which is the backlog that must not form.

| | Before | After |
|---|---|---|
| Orders of input in a node | 2 | 1 |
| Rules that reject | Class delay, tenant rates, a factor for probation | The turn's wait, with that factor |
| Rules for the pause | Three times the delay, and sums for a connection | The overload's duration |

## What failed

| Attempt | Result |
|---|---|
| One range of 0.5 to 1.5 s, and pauses of 2 to 3 s for all | The short forms passed. In a full gRPC run at 4x, a turn on probation came only every 5 s, which was longer than the pause, so no backlog drained. That run's generator lagged by 32 s. |
| No promotion while any input waits 100 ms, rejections from 170 ms, and 1 s more for each rejected call | On a slow node nobody became established, and a burst of rejections paused a scheduler for 10 s: 1,866 of 2,500 calls a second failed before the flood. |
| Pauses of up to 3 s for HTTP | 2 of 2 short runs had 3 and 5 failures after the recovery limit. A scheduler's further connection is on probation, and its client adds a quarter to the pause. |
| Rejecting in gRPC's tap handle, without a goroutine | Not built. It still cannot send the trailer that asks for a pause. |
| The backlog's duration as the queue's delay | Discarded on paper. A closed loop never empties the queue, so its calls would be held for 100 ms. |

## Results

The machine was shared, and its host withheld up to half of the CPU time, which the column *steal* shows for the nodes' core. The data directories were on tmpfs. Each row is one run.
Capacity varied between 220 and 6,000 calls a second with the machine alone, so the rows do not show a gain. None of these runs lost a lease or began an epoch.

| Code and form | Steal | Capacity | Goodput | Renewal p99, s | Result |
|---|---|---|---|---|---|
| Before, short gRPC | Low | 3,307 | 0.85 | 0.31 | Passed |
| Before, short HTTP | Low | 4,134 | 0.93 | 0.36 | Passed |
| First attempt, short gRPC | Low | 6,075 | 0.69 | 0.72 | Passed |
| First attempt, short HTTP | Low | 4,134 | 1.08 | 0.56 | Passed |
| Before, short gRPC | 28% | 653 | 0.76 | 1.70 | Failed |
| Before, short HTTP | 43% | 1,225 | 0.96 | 1.11 | Failed |
| Short gRPC | About 50% | 533 | 1.35 | 2.49 | Failed |
| Short gRPC | 47% | 653 | 2.27 | 0.92 | Passed |
| Short HTTP | 48% | 1,000 | 1.28 | 1.70 | Failed, and recovered late |
| Full gRPC | High | 227 | 2.39 and 3.64 | 1.57 and 1.44 | Failed |
| Full HTTP | High | 221 | 2.44 and 3.99 | 1.25 and 1.97 | Failed |
| Full gRPC | 8% | 1,992 | 1.04 and 1.44 | 0.92 and 0.69 | Both recovered. It failed only because its generator lagged by 0.58 s. |
| Full HTTP | 14% | 1,837 | 0.97 and 0.63 | 1.02 and 1.18 | Failed, and 87 calls failed after the 4x flood |

So both scenarios remain expected failures, but only for slow service. The bursts probably cost renewals time.

These short runs had idle priority beside other tests, and are too few to choose a length, so 16 stays.

| Burst | gRPC: renewal p99, s | HTTP: renewal p99, s |
|---|---|---|
| 16 | 0.85, passed | 0.95, passed |
| 10 | 0.75, passed; 0.59, but recovered late | 0.66, passed. In a second run, with 28% steal, the flood's generator exited in its set-up, and 2 leases were lost without any flood. That is not diagnosed. |
