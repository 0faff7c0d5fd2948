# Recovery must not amplify itself

## The problem

Three rounds of added rules had not ended [the losses in a fleet's reconnection](reconnection.md). An independent test, by a model, then reproduced them on nine cores: 12 nodes whose links carry 3,000 packets a second,
2,000 workers that renew 30,000 leases with values, 20 schedulers, 26,000 ops/s, and a cut of all clients for 5 s. Release 0.4.0 lost 7,000 to 17,000 leases, and [could stay down](bugs/return-at-a-packet-limit.md).
All figures below are from that set-up, and from single runs unless a count is given. Other work shared the machine, but not the cores. The nodes' cores are 95% busy too.

Where the time went: renewals waited neither in a client nor in a node's queue, but for their commit. The return overflowed the links, only replication's TCP backed off, and commits took 2 to 7 s.
So the aim is **no packet loss in the first second**, and not a faster return. One renewal for each lease, in the order of the deadlines, needs no more than the calm rate.

## Five invariants, and where each is enforced

| Invariant | Rule | Place | Replaces |
|---|---|---|---|
| A write is resent by a time that its deadline sets, and any attempt's success counts | After a third of its remaining time. A renewal needs no token for that. | `Call.getResendDeadline` | The same rule for renewals alone, which waited for a token |
| A renewal waits for nothing that safety does not need | See below | `findBarrier`, `hasSeenVersion` | The exception for a "recent overload" |
| One budget covers all but first attempts | Two buckets, which a congestion slows to a quarter. A lease has one renewal with a value in flight. | Package `budget`, `queued_renewals.go` | The budget for pings of silent nodes |
| A returning fleet uses its slack | One owner at a time, by deadline, as fast as they answer. Stale reads have a window that follows their latency. | `flow/resumption.go` | A ping for each owner |
| Windows close wherever the queue is | The network delay of confirmations scales them | `admission/link_window.go` | |

The last needs no new field. A window already makes a client ping less, doubt no route, and suspect later, but none of that applied under a packet limit, because the nodes' own queues were empty. So older clients gain too.

## What safety needs before a renewal

- **An unknown write must not overwrite a later one.** A renewal without a value sets only a deadline, and a late put, acquisition or renewal can only extend that. So it waits only for an unknown write that can end a lease.
  Writes with idempotency keys [already had that rule](conflicting-writes.md). It was [too wide](bugs/unknown-write-follows-later-renewal.md), and now covers only a handle's automatic renewals.
- **A renewal with a value must wait for the `RESOLVE` of an earlier one,** also with the same token: the earlier value could otherwise land last. `is_ordered` would have to be on the earlier write, at a cost to every renewal.
  So the `RESOLVE` is made cheap instead. Owners admit it like a renewal, the client resends it like one, and any attempt's outcome ends it.
- **No probe is needed for safety.** An old `seen_version` can only turn a retry into `OUTCOME_EXPIRED`. A renewal uses one that lasts until its deadline, or for a failover's 10 s. A handle with the default TTL always has one.
  That overlooked `Resolve`, for which an explicit renewal [needs a newer one](bugs/renewal-outcome-expires-early.md).

## Each step

| Build | Cut | Leases lost | Packets dropped at a node in the first second | Renewal p99 under 1 s after |
|---|---|---|---|---|
| 0.4.0, by the independent test | 5 s | 7,119 to 17,266 | A third | Never, in some runs |
| Turns, the stale reads' window, and the link's window | 5 s | 0 | 601 | 6 s |
| And the budget | 5 s | 0; 0 | 19; 609 | 3 s; 5 s |
| The same | 9 s | 1,038 | 916 | Over 12 s |
| And a faster link window, without doubling the turns after a prompt answer | 9 s | 1,219 | 667 | Over 12 s |
| **And no turn for a newer call, half of the time instead of a quarter** | 9 s | **0**, and no failed renewal | 103 | 5 to 7 s |

With TLS, a cut of 9 s and the limit for each lease, one lease ended, and 4,300 renewals were replaced by later ones. A compiler shared one of the nodes' cores in that run. We did not trace the loss, but
a renewal that leaves with under 3 s left then had no second attempt. It now has one after half of that time.

The first three rules arrived together, so they have no gains of their own here. The independent test measured earlier forms alone: a [random spread](recovery-invariants/random-spread.patch) over 2.5 s lost 1, 11 and 473 leases, and
a [window on every confirmation's wait](recovery-invariants/mean-confirmation-window.patch) 136, 204 and 34. The first delays every return, and the second lets one slow peer limit all partitions.

To force the lasting overload, we lowered the links to 1,400 packets a second for 25 s, which ends every lease. Seconds from the restoration of the links:

| Build | Full rate of renewals | Their median under 200 ms | Their p99 under 1 s |
|---|---|---|---|
| Without a limit for each lease | 20 | Over 30 | Over 30 |
| **One renewal with a value in flight for each lease** | 6 | 10 | 23 |

The first run was traced, and its generator lagged by 6 s. It showed the cause: each lease had three calls, each with its own resends and `RESOLVE`, so the workers sent five times their calm rate.

These runs had all rules, and the same period's savings of packets. They precede the two corrections for explicit renewals above.

| Load | Leases lost | Renewal p99 under 1 s after | Reads that timed out |
|---|---|---|---|
| The independent test's three scripts, twice | 0 in all six runs | | |
| TLS, and a cut of 9 s | 0; 4,640 renewals were replaced | 8 s | 6,400 |
| 36,000 ops/s, and a cut of 5 s | 0 | 10 s | 2,000 |

The links still drop some responses 2 to 9 s after the cut, while the stale reads leave, which probably causes that tail. The aim was 2.6 s.

In the simulator's `fleet-reconnect`, which lacks CPU time and not packets, every lease is renewed after 2.2 to 2.4 s, against 2.8.

With [the order of turns](bugs/urgent-renewal-waits-behind-newer-one.md) fixed, each load below ran six times on a quiet machine with 32 cores, three at once on ten cores each.
The runs alternated between builds without and with [the spaced heartbeats](bugs/heartbeats-of-stalled-links-fill-the-link.md). Release 0.4.0 did not run beside them.

| Load | Leases lost, without | With |
|---|---|---|
| The independent test's three scripts | 0 in nine runs | 0 in nine runs |
| A cut of 9 s | 0; 0; 1 | 0; 0; 0 |
| TLS, and a cut of 9 s | 0; 0; 0 | 0; 0; 1 |
| Clients without UDP, 13,000 ops/s, a cut of 5 s | 0; 0; 0 | 0; 0; 0 |
| 1,400 packets a second for 25 s | 1,626; 13,951; 25,996 | 8,075; 93; 7,135 |
| Seconds from its end until the renewals' p99 is under 1 s | 8; 11; 19 | 17; 4; 13 |

The two single losses were not traced. Each cut of 9 s also failed 3,800 to 5,000 renewals, about as many as later ones had replaced in the earlier run.

## What we had wrong

- **"A newer call may as well take its owner's backlog along, in the same packet."** The packet is free, but replication is not. Three calls a second then drained every client in 3 s, whatever the congestion. [The patch](recovery-invariants/eager-turns.patch) has that design.
- **"A prompt answer shows room."** The first clients to return all get one, because the queues are still empty.
- **"One bucket for everything."** A partition that rejects retries would take the tokens of the route query that ends the failover. So each kind keeps a rate of its own.
- **"Redials can wait for the budget."** A node that has lost its sessions resets each client's first packet, and the last lease was then renewed after 8 s.
- **"Stale reads can wait until answers are prompt."** On a path that has become 1.5 s longer they never are, and 69 reads failed. Hence the bound of half the remaining time.
- **"A silent node is asked at least every 2.5 s."** The search for blocked UDP assumed that, and needless relay probes had kept it true. With the budget, single clients never moved to TCP, and lost all their leases.

## Costs

- Stale reads end later. After a cut of 5 s the last took 12 to 15 s from their start, and up to 36 of 100,000 timed out.
- In the simulator, whose responses share no packets, three schedulers still had a read p99 of 1.6 to 5.8 s at 12 s after a cut of 9 s. Release 0.4.0 had either collapsed or fully recovered by then.
- In a congestion, more renewals with a value end with `ErrTooManyRequests`, because a later one has replaced them.
- A dead owner delays the turns of the others by up to 1 s.

## What is left

Near the CPU's limit, the rules gain little. In the simulator, 12,000 handles on three nodes at over 90% of their capacity lost 67 and 88 leases after a cut of 9 s, against 138 and 150 with 0.4.0. With 10,950 they lost 14 and 71, against 33 and 24.
The resent renewal extends its lease only from its first attempt, so every lease needs two within 11 s, and those of a client with many at one owner wait behind a window of 1. Deferring resends by the measured queue gave 61 and 73.
That explanation was wrong: [the node's order of turns](bugs/urgent-renewal-waits-behind-newer-one.md) caused those losses.

On real processes, 75,000 handles on three nodes that share one core lost none in a cut of 5 s, beside none with the earlier rules. But one unpaired run lost 70,817. Its nodes received half as many packets
before the cut, so its cores were probably slower, but we did not show that. A traced run lost 13,852, beside 25 for the untraced earlier build; the trace had stalled its generator for seconds.
If the nodes' queues exceed the resend time, the resends themselves add to them.

The joins of a dial are not in the budget, only the dial: an isolated worker still sends about four a second. The losses of clients without UDP came from [the nodes' heartbeats](bugs/heartbeats-of-stalled-links-fill-the-link.md).

A renewal is not resent to a suspected owner. [Resending it](recovery-invariants/resend-to-suspected-owner.patch) outside an isolation gained nothing in the simulator, with 2,250 leases and 450 packets a second:
neither build lost one after a cut of 11.5 s, and after 13 s they lost 3, 3, 4, 3 without it and 3, 3, 5, 3 with it. The one that we traced had under 2 s left at the return, and its last attempt left with 0.5 s.

`TestFleetNearTheCPULimitKeepsItsHandlesInAnOutage` separates release 0.4.0 from this code, but not [the resend by deadline](bugs/dropped-renewal-is-never-resent.md) alone.
It loses no lease in two seeds without that rule, the queries' exemption from the delay and the resend at the end of an isolation. Only unit tests guard the first two.
