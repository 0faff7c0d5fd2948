# The return of a zone with much data

## The problem

On 12 machines with 4 GB each and 422,000 ops/s, a zone's loss cost no lease. Its return after 40 to 50 s was the bad part, in both runs:

- After 45 to 55 s, 67 to 108 of 128 partitions were still degraded. A returned node received 16 to 20 MB/s, half of it live writes. Once the load ended, all caught up within 5 s.
- Owners rejected renewals for the reason `catch_up`, which then waited for 10 to 12 s.
- 30 s after the return, copies were rebuilt in the other zones, and moved back 3 s later.

No local scenario had shown it: their partitions hold under a megabyte, so a repair ends at once. `TestZoneWithMuchDataReturnsSoonToBusyNodes` adds data, writes during the outage, and short pauses
of the nodes. It showed all three symptoms.

## The causes

1. **Catch-up was charged four times its cost.** The share counted 64 MiB/s as a core, and 8 µs for each entry, on the sender too. A core writes a snapshot at 560 MB/s and loads one at 366, and a sender decodes no entry.
   Busy survivors stay at the minimum share, which was thus 4 to 6 MB/s. They are busy because the zone is away, so yielding prolonged the overload.
2. **One late request halved the share.** On those machines `node_input` had a mean of 3 ms and a p99 of 15 ms without any background work. The mean of a tick now decides.
3. **The write limit reacted to the owner's own pace.** A learner that gets only its allowance stores 5/4 of the writes, and jitter took that below 9/8. The limit then halved the writes, and with them the allowance.
   It now starts only if the follower's window has been full.
4. **Repairs outlived their reason.** We first thought that the controller took the returned nodes for missing. The repairs had begun before the return, and their snapshots took 33 s.
   Such a plan now ends when the member has been back, with its copy, for 2 s.
5. **Owners waited for every copy.** Balancing starts one kind of move at a time, and no handover beside a transfer. A returning zone's handovers now come first.

## Each change

The time is from the return until all copies are current and the zone owns three quarters of its share. Each cell has seeds 1 and 2.

| Changes | Time, s | Repairs after the return | Longest renewal, s |
|---|---|---|---|
| None | 50; 49 | 6; 6 | 2.2; 4.9 |
| Only 2 | 45; 47 | 6; 6 | 4.0; 2.5 |
| Only 3 | 50; 46 | 6; 6 | 0.25; 0.20 |
| Only 5 | 34; 37 | 5; 6 | 4.3; 2.9 |
| All but 1 | 18; 20 | 0; 0 | 0.22; 0.34 |
| All but 4 | 25; 19 | 6; 7 | 0.30; 0.30 |
| All but 2, 3 or 5 | 10; 9 | 0; 0 | 0.23 to 0.25 |
| **All** | 10; 9 | 0; 0 | 0.23; 0.25 |

The second change gains little here, because a simulated request costs milliseconds, so that even the mean is high. It rests on the machines' histogram.

## Not built

- **A share from the idle CPU time.** Nodes are 100% busy from half of their capacity on, because batches shrink. And on those machines the network's tunnel took the cores that the server left.
- **A baseline for the queue delay.** It needs periods without background work, which a cluster with steady expiries does not have.

## A stopping node's last redirects

In `zone-restart`, nodes exited 0.3 s after SIGTERM, while their clients still had the old routes. Linux limits its ICMP errors, so most clients found out by a timeout, which a busy node's window lengthens to 2 s.
A node now runs on after its handover until it has sent no redirect for 200 ms, or for 2 s. An idle node exits at once. The simulator delivers every ICMP error, and so cannot show the gain.
One short run each had longest waits of 1.5 s before and 1.1 s after, with over 45% steal time, which proves little.

## A return to a saturated cluster

A full `zone-restart` took 263 s for its three zones. We first suspected the limits of [stragglers](stragglers.md), but the log had no straggler. A log line in each planning round
of a run at 50,000 ops/s showed eight pauses of 5 s in the returns, with two causes:

1. **An overloaded node gets no more owners.** In a saturated cluster, a returned node was overloaded with one to five partitions, by its work as a replica, while the others owned 12 to 20. That caused three pauses, and probably a fourth.
   The rule now has an exception for a returning zone while most nodes are saturated.
2. **One report of a bad link stopped balancing, and nothing scheduled the next round.** That caused the other four. Rounds now continue during the doubt.

| Build | Rate | Cores | Steal, % | Three restarts, s | Failed calls | Longest wait, s |
|---|---|---|---|---|---|---|
| Before | 67,500 | 14 | 35 | 263 | 585,392 | 15.3 |
| Before | 50,000 | 14 | 17 | 123 | 7,350 | 15.1 |
| The first change | 50,000 | 14 | 16 | 124 | 0 | 10.1 |
| Both | 50,000 | 10 | 19 | 100 | 0 | 7.1 |

Each row is one invalid run, so the table proves little, and the first change alone shortened nothing. Each change has a test on the controller's model that fails without them.
