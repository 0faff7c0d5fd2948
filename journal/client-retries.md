# When the client retries, and what that costs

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
still succeed. Keeping old attempts would help only when an answer takes longer than the 2 s attempt timeout, which doubles
anyway. So a call has one live attempt, and one flag that says whether any earlier one may apply. That flag alone separates
"not applied" from "unknown".

An unknown write is resolved at once, in the background, rather than before the next operation on its key. The lazy way needs
an unbounded table of keys that may never be used again, and would often ask after the outcome's 20 seconds are over. The price
is one logged entry for each write that times out.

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
