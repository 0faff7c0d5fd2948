# When the client retries, and what that costs

The first sections describe release 0.1.0. [The redesign](#the-redesign-slow-is-not-dead) has replaced its rules for resending and relaying.

## The problem

A failover is only as fast as the clients that notice it. The aim was 50 ms for a killed owner, and 700 ms for a paused
one, of which the servers need about 500 ms to be sure. But a client cannot tell a paused owner from an overloaded one, and
40,000 clients that react to slowness with more requests make an overload permanent.

All figures are from a 32-core virtual machine that was shared with other work (load average 10 to 45). Counts and simulated
times are exact. Real times are pessimistic, and only those that were measured alternately are comparable.

## Poll for the route, and do not resend

Resending after a short timeout is the usual design. It repeats the expensive request, once for each waiting call, and sends
it to the node that is least able to take it. Here silence causes only a `ROUTES` query to a replica, one for each stalled
partition however many calls wait, and a call is resent when the epoch changes. A node that answers anything is not
suspected at all.

The interval between queries decides both delay and load. In simulated time, with a 1 ms round trip and 200 failovers each
(15 to 35 ms after a reset; 500 to 600 ms after a pause), the delay that the client adds was:

| First interval | Killed: mean / worst | Queries | Paused: mean / worst | Queries |
|---|---|---|---|---|
| 10 ms | 6 / 19 ms | 3.5 | 22 / 51 ms | 25 |
| 125 ms | 91 / 114 ms | 2 | 53 / 125 ms | 5 |
| 500 ms | 415 / 481 ms | 2 | 94 / 495 ms | 2.1 |

No single interval works: 125 ms misses the aim for a kill, and 10 ms costs 25 queries for an owner that is merely half a
second late. So a reset, which is strong evidence, polls at 10 ms, and silence at 125 ms. Both grow to an eighth of the
outage's age, and at most 500 ms. 1,000 waiting writes cause the same 4 or 5 queries as one.

With 4 node processes and clients that write one key every 2 ms, the longest wait of each client in 5 trials was:

| Fault | Direct (12 clients) | `SingleConnection` (4 clients) |
|---|---|---|
| Owner killed | 23 to 43 ms | 25 to 38 ms if the owner was the forwarding node, otherwise 154 to 166 ms |
| Owner paused | 511 to 628 ms | 517 to 629 ms, or 1.2 s if the forwarding node was the one paused |

The table does not record which node each client used; the attribution follows from the timers. A client behind a forwarding
node sees no reset, so it waits out the 150 ms of silence. A read's median was also longer, 574 to 682 µs against 461 to
515 µs. That is why the option is off by default.

### What was wrong at first

- Every fifth query went to a random node, in case all members of a cached route had left the cluster. In a small cluster
  that node is often the paused owner, and a test showed 215 ms of added delay instead of 125 ms. Random nodes are now asked
  only after a second.
- "A node that answers is not suspected" had a hole, found by reading the node's refusals. A restarted owner that cannot reach
  the controller answers `OVERLOADED` for ever, and never names its successor. Any call older than a second now asks the
  replicas, twice a second for each partition. The same holds for a forwarding node that cannot reach the owner, which is
  replaced after 2 s.
- Waiting out the whole timeout is right for a service that starts before its cluster, but it would make a command with a wrong
  address hang for 15 s. `FailFast`, which the commands set, ends the call when every endpoint has refused.

## Replies to superseded attempts are ignored

A late success would be safe to use. A late failure is not: a first attempt's failed condition is not logged, so the retry can
still succeed. So a call has one live attempt, and one flag that says whether any earlier one may apply. That flag alone separates
"not applied" from "unknown". A late answer only lengthens the timeout, so a path that is slower than the timeout costs up to twice its latency.

An unknown write is resolved at once, in the background, rather than before the next operation on its key. The lazy way needs
an unbounded table of keys that may never be used again, and would often ask after the outcome's 20 seconds are over. The price
is one logged entry for each write that times out.

## Lost attempts

The full form of `one-way-cut` exceeded 10 s in 11 of 24 runs. Its proxy discards frames and keeps the connection. TCP alone does not do that,
but a forwarding node does. The 24 runs logged the attempts of every slow call, beside the cuts. All their longest waits came from the flapping at the end:

    0 s to n2 | 2.0 n2 | 4.0 n2 | 6.0 n2 | 8.0 n2 | 10.1 n2 | 11.3 through n1 | 11.3 OK

No cut lasted the 1.25 s after which a call is forwarded. Between the cuts the owner answered hundreds of later calls, while this one waited out its 2 s,
and each resend met a cut half of the time. Among thousands of lost attempts, some lose five times in a row. Outside the flapping, waits of up to 6 s began
with an attempt through a replica that could not reach the owner. Every new call tried that replica first, and the redirects that it held for 500 ms counted as latency.

`TestSuccessiveCutsDelayNoCallForLong` reproduces both in the simulator, in about a second. The table is from its flapping alone, with a switch for each change.
It gives the longest wait in seconds, as the median and the maximum of 100 seeds.

| Change, by itself | 100 mixed calls a second | One write at a time | 33 reads a second |
|---|---|---|---|
| None | 8.8 / 12.5 | 3.2 / 6.8 | 8.7 / 12.8 |
| Resend once a later write has committed | 1.5 / 7.4 | 3.3 / 6.3 | 8.5 / 12.3 |
| Resend 125 ms after a silent node has recovered | 2.3 / 5.4 | 2.3 / 7.8 | 2.3 / 4.7 |
| 750 ms for a forwarded attempt | 9.1 / 12.8 | 2.0 / 6.3 | 9.2 / 12.7 |
| Prefer the replica that last delivered an answer | 8.5 / 11.8 | 3.2 / 6.0 | 8.5 / 11.8 |
| A redirect is no latency sample | 9.0 / 13.0 | 3.2 / 6.7 | 8.8 / 13.0 |
| The timeout grows with the call's age, and does not double | 8.8 / 13.7 | 3.2 / 7.3 | 8.8 / 13.7 |
| A full throttle admits one call in 250 ms, and calls are checked that often | 8.7 / 13.0 | 3.2 / 7.4 | 8.5 / 13.0 |
| All | 1.8 / 2.7 | 2.0 / 2.8 | 2.0 / 3.5 |

Three of the changes matter for lasting cuts in succession. There the first column's median of 60 seeds fell from 3.4 s to 2.1 s with the 750 ms, to 2.3 s with
the preferred replica, and to 2.8 s without the redirects' samples. The throttle's change is for a rare case: two answers that a cut had delayed started a throttle,
whose window held only lost calls, so that nothing was sent that could show the loss. That seed went from 8.9 s to 1.8 s.

On real processes, with two runs on each virtual machine of 2 cores:

| | Runs above 10 s | Longest wait, Go client | Gateway |
|---|---|---|---|
| Before | 11 of 24 | 6.1 to 11.3 s | 3.7 to 5.8 s |
| After | 0 of 23 | 2.0 to 2.6 s | 3.0 to 4.6 s |

### What went wrong

- The suspects had been the changes for the reconnect storm, and a doubling timeout. Neither appears in the trace above.
- The first fix came from traces of the first minutes, which have no flapping. It passed 24 full runs with at most 2.3 s, because the scenario's clients all write.
  A simulated client that only reads still waited 13.6 s.
- A timeout that grows only with the age let a path with latency L answer after 4 L. A late answer now sets it to 2 L. At first that held for the rest of the call,
  and one answer that a cut had delayed led to a wait of 15 s in 1 of 3,200 seeds. It now holds for one attempt.
- Forwarded attempts whose timeout starts at 250 ms and doubles had a longer tail than a constant 750 ms. Resending once a later read has succeeded through another
  node gained nothing beside the other changes.

### Costs and limits

Loss and slowness look alike until an answer comes. A forwarded call with a latency of 1.9 s now takes 3 attempts and 3.5 s, instead of one attempt. So does, roughly,
a direct write if the owner is silent between the answers to sparse reads. Both end once the session has measured the latency.
`reconnect-storm` took 0.5 to 2.0 s to reconnect before and 0.5 to 1.2 s after, in 12 pairs of runs on 8 cores, and `overload` kept its throughput. The storm on many machines was not repeated.

Of 4,800 seeds of the test, five exceed its 5 s, with 6.8 s at most. In one other, 112 calls failed early, probably refused by the throttle.

## Lists over many partitions

Asking every partition for a full page would fetch 64,000 records for a page of 1,000 from 64 partitions. Keys are hashed, so
each partition holds about an equal share. The client asks for twice that share, emits what is below the lowest last key, and
keeps the rest for the next page. The first page then fetched 1,984 records, in one round trip, and was full.

## The cost of a request

`go test ./client -bench .` runs renewals of 128 bytes against an echo server in the same process. Medians of 5 alternating
runs on 4 cores, with 2,048 requests in flight:

| Variant | Time per request | Bytes allocated |
|---|---|---|
| First version: buffers above 64 KiB dropped after each write | 3.3 µs | 1,050 |
| Write buffers from a pool | 3.1 µs | 830 |
| Responses from a pool too (current) | 2.7 µs | 417 |
| Current, but the caller always writes to the socket | 13.2 µs | 372 |
| Current, but a goroutine always writes | 2.8 µs | 429 |

The caller writes only if the connection has been quiet for 20 µs. Otherwise a goroutine does, and a batch forms while it starts.
The expected gain of that direct write is one goroutine wake-up. It was within the noise: medians of 50 µs against 56 µs for a
lone round trip, with ranges of 46 to 66 µs and 46 to 65 µs. It needs a measurement on a quiet machine.

`StartAll` with groups of 128 took 1.5 µs a request against 1.7 µs, on one core that also ran the echo server. The profile is
flat, and one client is bound by its mutex to about 500,000 requests a second; a process that needs more uses several.

Deadlines are in one heap, behind one runtime timer that is stopped when the client is idle. 1,000 idle clients with 4
connections each held 42 KB of heap and stack each.

## Locked commands need a second process

`epochkv lock` first appears to need only a timer. But if it is stopped or killed, its command runs on past the lease. A
parent-death signal covers only the kill, and only the direct child. So a watchdog process leads the command's group, receives
each new deadline on a pipe as a value of the system's monotonic clock, and kills the group at that time or when the pipe closes.

## The redesign: slow is not dead

After 20 s of CPU starvation, a 0.1.0 cluster served 2 operations a second for 80 s more. Nodes evaluated five requests for each one offered, half of them
relayed, and `Session.Tick` took 42% of the generator, because each waiting call woke four times a second. This is the sustaining loop of a metastable
failure (Bronson et al.). Each of the 17 rules had a test with one client and nodes whose speed did not depend on their load, so no test closed the loop.

| Part | Rule | Replaces |
|---|---|---|
| `timeout.go` | RFC 6298, for each node, for its writes, and for the session | Three latency measures and their factors |
| `connection.go`, `poll.go` | Calls for a suspected node wait without timers, and one poll for each owner acts for them | A check of each call every 250 ms, and a redial by each |
| `resend.go` | An attempt is lost if it has timed out and a later request has an outcome, as in TCP's RACK. A `PROBE` supplies that evidence if no call does | Five rules for resending |
| `selector.go` | A relay is used once the owner has answered a `PROBE` through it | Relaying after 1 s of silence, and a rotation among relays |
| `budget.go` | One token bucket for retries, queries and their dials | `outage.go` and the dial intervals |
| `node/relay.go` | A relay answers the requests whose owner has failed | A timeout of 750 ms |

A budget of a tenth of the successes would never finish a batch of which most was rejected once. So a retry that brings an outcome returns its token.

### What went wrong

- **The estimator took every answer as a sample.** One stall then counted a hundred times, and raised the timeout to 4 s just before the next cut.
  `TestSuccessiveCutsDelayNoCallForLong` failed on 20 of 480 seeds. With one sample for each round trip, as the RFC says, and a limit of twice the timeout, it passed 1,200.
- **Queries to nodes that were not yet suspected were free.** That version passed every existing fault test, and collapsed in the simulator's first run with limited
  CPU time. At the onset every node is late for every light client at once, before any has a slow sample.
- **Treating every slow query as a sign of load stopped relaying altogether.** A replica that is cut from the owner holds a `ROUTES` for 500 ms on purpose.
- **Expensive queries starved the resends** of a client with hundreds of waiting calls: 2 of 1,200 seeds waited 6 to 7 s. The cost now falls with the number of calls.
- **Polls were spaced by the owner's own timeout.** A stale one of 1.5 s let each prompt answer expire before the next poll, and a lone call found no relay in 10 s.
  With that and a fixed reserve of tokens, 9 of 4,800 seeds failed. Polls now follow the session's timeout, and the reserve falls with the number of calls.

The simulator's `cpu-starvation`, seed 1, has 1,186 leases. Each row includes the earlier ones, and the nodes' admission changed meanwhile, so the rows are not separate gains.

| Client | Attempts for each call | Leases lost |
|---|---|---|
| Free queries | 3.11 | All, without recovery |
| Queries are charged unless some node answers promptly | 0.37 | 11 |
| Windows below one call ([cpu-overload.md](cpu-overload.md#windows-for-every-client)) | 0.33 | 1 |
| Queries at half the cost, so that cuts are bypassed in time | 0.43 | 62 |
| But at 36 tokens instead of 8 after a slow answer | 0.32 | 5 |
| Windows last while calls are held | 0.28 | 12 |
| Under overload, a renewal does not probe for a seen version | 0.28 | 0 |

The last leases were first blamed on the order in which renewals were shed, and two changes to it did not save them. A probe and then the renewal had each waited 5 s.

### Results

`TestSuccessiveCutsDelayNoCallForLong` passed 4,800 seeds. The full `one-way-cut` waited at most 1.7 s, and 2.8 s through gateways, in one run.
The full `cpu-starvation` on real processes passed once, with 0.31 attempts for each call. 10,000 clients whose connections were reset, and whose dials
failed for 5 s, lost none of 30,000 leases.

### Costs

- **The code grew,** from about 1,630 lines to 2,020, without comments, although the aim was less. The selectors and the budget are explicit where conditions were scattered,
  and the client now has what 0.1.0 lacked: pauses, windows for light clients, a memory of leases' deadlines, and deadlines in requests.
- The first call after the reset of an idle connection waits 10 to 20 ms for a poll, instead of a few round trips.
- A worker that returns from an outage of its own network has sent 113 queries and dialed 5 further nodes, against 82 and 4.
- A light client whose answers are slow asks for a route only every 7 s. During an overload it can notice a silent owner that late.
- `BenchmarkRenewal` took 147 ns for each call against 151 ns, as the best of 31 alternating runs on a loaded machine.

## A pause of three seconds after an overload

With the retry budget, the simulator's unchanged `overload` scenario failed on 25 of 600 seeds: three seconds after the load had ended, a
call still took up to a second. 0.1.0 passed the 112 seeds that we tried. CI ran one seed, and now runs 50.

The first guess was that the backlog of retries drains too slowly. Two tokens for each useful retry made it worse, with over 60 failing seeds.
A trace then showed no retry at all for 2.5 s. Retries left a reserve for one dial, whose cost falls with the number of active calls. As the
overload's calls timed out, the reserve rose from about 2 tokens to 17, and the bucket needed three seconds to reach it. With a constant
reserve, all 600 seeds pass.

Retries, queries and dials have since got [separate buckets](bugs/retry-budget-starves-recovery.md), which need no reserve.
