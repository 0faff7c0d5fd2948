# The reconnection of a whole fleet

## The problem

At the target's size, a cut of all clients for 5 s [ended 1,304 leases](target-size.md#what-stands-in-the-way). We blamed the backlog of reads.
A count of one worker's requests in the simulator shows two other causes: its pings, and a relay that it should not use.

## The question for separate machines

Loopback loses no packet, and one machine cannot run 130,000 workers at their real rate. The number of pings grows with the owners of a worker, so twelve nodes do not show it either.
Do those two causes explain the lost leases on 48 nodes? The smallest test has the full number of machines and clients, no records, and only the client changing between runs.

The first answer left a second question: does a third cause, the late resend, explain the remaining tail? It depends on the nodes' queues and not on their number, so twelve nodes can show it.

## Four causes

A worker with 15 leases on 48 nodes sends three renewals a second. We counted what it sent in a cut of 5 s, on the scripted cluster and in the simulator.

| Cause | Evidence | Change |
|---|---|---|
| Each silent owner had its own stream of pings | 24 to 29 pings a second. For 130,000 workers that is over 3 million, where the network carries 1.5 million exchanges. | One budget for all silent nodes, which responses refill: 4 or 5 pings a second. |
| The first node to answer became everybody's relay | Only a node that had itself been suspected for 1 s postponed the search for relays. If a younger suspect answered first, the worker sent it 13 probes and all 15 renewals, which it had to forward. | The end of a silence of all nodes postpones that search too. |
| A renewal from the cut's last seconds counted as queued | The ping that ended the suspicion reported the return's queue of 1 to 2 s. That explained the missing answer, so the resend needed a second ping, which the same report deferred by up to 5 s. On 48 nodes those renewals had a p99 of 7.9 s in all four runs, and earlier ones ended 2.3 s after the cut. | Attempts from before the end of that silence are lost. |
| The fleet stayed in phase | Every blocked renewal leaves at the cut's end, so the simulated fleet sent 1,300 renewals in one second and 3 in another, for as long as it ran. | The next renewal draws a new phase, as the first one does. |

## 48 nodes, with the first two changes

130,000 workers at 1,690,000 ops/s with TLS, and no records. The same nodes served the old and the new client alternately, twice each. **It showed no gain.**

| | Old | New | Old | New |
|---|---|---|---|---|
| Leases lost in the reconnection | 0 | 0 | 0 | 0 |
| Median generator's renewals that began in the cut's last second: p50, p99 in s | 2.4, 7.9 | 3.0, 7.9 | 2.2, 7.9 | 2.9, 7.9 |
| Leases lost in the cold start before it | 17 | 3,285, all on a generator that lagged by 17 s | 0 | 0 |

These nodes had 7% steal time, half of that in the run which had lost 1,304 leases. The same p99 in every run pointed to a timer, and so to the third cause.

## Twelve nodes, with the first three

45,000 workers and 325 schedulers offered 585,000 ops/s, which is 1.4 times the target's load for each node. Three clients took turns on the same nodes, three times.
Steal time was 9 to 18% on the mean node, and 20 to 53% on the worst, so no run is valid.

| Client | Leases lost, the cold start included | Of those, after the cut | Median generator's renewal p99.9, s | Failed calls, thousands |
|---|---|---|---|---|
| Old | 96; 1,032; 9,943 | Some; most; most | 11.1; 14.1; 15.0 | 145; 37; 550 |
| Without the ping budget | 1; 2; 102 | None; none; most | 7.8; 8.3; 12.8 | 33; 9; 132 |
| **All three changes** | 3; 0; 11 | None; none; none of the six that we looked at | 8.1; 9.4; 9.1 | 16; 11; 16 |

The cut itself explains 5 s of each wait. In its third run the old client had not recovered after 15 s. So the resend and the relay, which we did not separate, give most of the gain.
The budget costs up to a second when the nodes are fast. The only run in which it may have mattered had the slowest node of all, so its gain is not established. We kept it because it bounds
a fleet's traffic whatever the number of owners, and no run with it was bad.

## The phase

With the three changes, the simulated `fleet-reconnect` missed its recovery on 6 of 6 seeds, which the old client passed. The budget had delayed the return by 0.4 s, and the fleet's second burst
then fell into the observed period. The old client had the same bursts a little earlier. With a new phase, all six pass: every lease is renewed after 2.7 to 2.8 s, against 2.3 to 2.5 s before.
`epochkv bench` renews on its own schedule, so the runs above are not affected.

We did not draw a new phase after every slow renewal. It shortens the mean period by almost half, which would add to an overload.

## What we had wrong

- **"The backlog of reads fills the network."** We had planned to close the windows on the peers' round trip. The reads are unchanged, and the renewals now get through.
- **"The probes after the cut fetch seen versions."** They sought relays.
- **Clearing every suspicion at the first response** would save one ping for each owner. We did not build it: all renewals of the fleet would leave within 250 ms.

At full size, with records and slower nodes, the release [kept every lease at 1,040,000 ops/s, and lost 11,307 at 1,690,000](target-size.md#where-the-time-goes-in-release-040).
So the reads may matter after all. The Python and Java clients [got such rules later](native-reconnection.md). The two clusters took 94 core-hours.
