# Yardsticks for a wide cluster and for failures at peak load, and 0.3.0 on them

## The problem

At full size, faults ended 322 leases, yet `rack-loss` and `reconnect-storm-fleet` passed in their short forms. They run far below saturation and without TLS,
and the survivors of `rack-loss` inherit the dead rack's cores. No benchmark had many small nodes, where peers' messages hardly batch.
`bench/run` reported no node stages, and could put a generator on the core that takes the disk's interrupts.

The stages had two causes. The script started its nodes without `--http-listen`. With TLS, the generator's `client` identity may neither list the nodes nor read
`/metrics`, so `bench` now takes `--admin-tls-dir`.

## The network between zones

The test machines' kernel has no netem. Only the last option was built.

| Option | Why it lost or won |
|---|---|
| The proxies of `faultnet` | They parse frames, so they cannot carry TLS. They need two sockets and four goroutines for each of 87,000 connections, and no TCP timer runs under their loss. |
| vde's `wirefilter` | A chain of processes for each link, and two more packages |
| nftables | Loss and cuts, but no delay |
| A namespace and a TUN device for each zone, with a relay of IP packets | It knows no protocol, so it survives a redesign of the transport. Its state does not grow with the connections. |

Clients take a veth pair until their link has a fault, so that the relays carry only the peers' packets: up to about 100,000 a second in the runs below.
The price is that clients have no delay to any zone. A relay polls every 50 µs, because a blocking read would make the sending node pay for the wake-up.

## Wrong guesses

- **A core for each of 12 nodes.** That left 15 cores to the generators. A TLS connection cost a client about 1.1 ms in a profile, and costs a node about 1.3 ms, so they saturated first.
  At 200,000 ops/s, a cold start had a generator lag p99 of 4.3 s. In a reconnect, the generators' cores were 90% busy on average, and the nodes' 82%. Each zone now has two cores, and the generators 22.
  That is still too few for 0.3.0's collapse in `fleet-reconnect`: its clients used 70 to 80% of them while cut off, and all of them afterwards.
- **Lag shows a busy generator.** That reconnect had a lag p99 of only 52 ms with full cores, because handshakes wait in other goroutines. Validity therefore also bounds the cores' use.
- **The nodes' CPU use shows how near the limit they are.** It is 100% from under half of the capacity on, because batches shrink with the load. The wide profile takes 89 µs for each operation at 130,000 ops/s, and 23 µs at 520,000.
- **The set-up of `bench` is gentle.** Its window held 546 workers of 15 leases. With 10,000 workers, two of four set-ups failed, and one search reported 142,587 for a capacity of 193,000. It now connects 128 at a time.
- **A packet is late after 2 ms.** 1.6 and 4.8% were, in the first two runs. The harness's own threads now stay off the relays' cores, and the limit is 5 ms. The two changes were not measured separately.
- **Every failed trial should be repeated.** A search for both capacities then did not end within 10 minutes. Only an invalid one is repeated now.

## Choices that the scenarios needed

- The survivors' capacity is that of eight nodes in two zones with three copies, which is the state after a repair.
- Below 130,000 ops/s, the workers scale with the rate. A fixed 10,000 would need a longer TTL, and would make the result of `fleet-reconnect` independent of the rate.
- `zone-loss` and `zone-restart` count their recovery from the zone's return to three quarters of its partitions. `zone-loss-permanent` compares eight nodes with the earlier p99 of twelve.
- Balancing also changes epochs, so needless failovers come from the `reason` in the controller's log. A handover from a node that counts as slow is not one of them.

## 0.3.0

The product code is that of `53f6f53`, with this harness: commits `d3c21d5c` (the first capacity), `e50ec9b2` and `d76616d6`. Each group of runs had a new 32-core AMD EPYC guest, whose host had other tenants.
**Only the wide profile has three runs.** The others have one or two, and many are invalid.

### The wide profile

`bench/run --wide --search 130000 -- --duration 20s` gave **243,750, 219,375 and 268,125 ops/s** within 25 ms. Every deciding run was valid, and no call failed. Runs of 60 s were not made.

| Search | The worse p99 in ms, at each rate in thousands. \* marks an invalid run. |
|---|---|
| 1 | 130: 23.6; 195: 21.7; 228: 23.3; 244: 23.7; 252: 36.2; 260: 30.9 |
| 2 | 130: 10.2; 195: 14.2; 211: 21.2; 219: 15.4; 228: 26.6; 260: 27.4 |
| 3 | 130: 6.7; 260: 39.6\*, 20.8; 268: 21.5; 276: 26.0; 293: 39.8; 325: 37.1; 390: 51.5; 520: 83\*, 110 |

The p99 rises slowly and unevenly, so the result is noisy. The cluster still carries 520,000 ops/s, for which the generators take 15 of their 19 cores.
In an earlier run of 8 s at 260,000, `node_input` had a p99 of 52 ms of the reads' 55, and `commit` 15 ms.

### The cost of a worker

`bench/run --wide --worker-cost 10000`, and the same with `--nodes-per-server 16 --partitions 512`. The CPU time includes the 15 acquisitions.

| Nodes | Steal, % | Connections | Server CPU time, ms | A node's memory, KiB: resident + kernel |
|---|---|---|---|---|
| 12 | 1.3 | 8.7 | 11.8 | 21.3: 17.7 + 3.6 |
| 48, on 12 cores | 0.02 | 12.9 | 20.2 | 9.1: 7.7 + 1.4 |

### Capacity

| Zones | Command | Result | Trials: rate in thousands and p99 in ms |
|---|---|---|---|
| 2 | `epochkv verify --scenario peak-capacity --rate 150000` | 116,422 | 100: 102; 111: 213; 116: 172; 122: 983; 150: the set-up failed |
| 3 | `bench/peak --scenario fleet-cold-start` | 193,263 | 150: 197; 184: 147; 193: 328; 203: 475, and not sustained; 225: 1,114 |

### The scenarios

`bench/peak --scenario NAME --rate RATE`. 87,300 and 144,900 are 75% of the capacities. The two runs at 90,000 are from `0908e461`. Every run failed. **No history had a violation,**
but in the four runs of the `fleet-` scenarios the final read did not finish, so it checked durability for only a part of the keys.

| Scenario | Rate | Invalid because of | Lost leases | Failed calls | Longest renewal, s | Needless failovers | p99 before / after, ms | Also |
|---|---|---|---|---|---|---|---|---|
| `zone-loss` | 87,300 | Steal 22%, late packets | 0 | 1,838,490 | 9.9 | 62 | 78 / 1,180 | 13 of 42 partitions back after 2 minutes |
| `zone-loss-permanent` | 87,300 | Steal 2.1% | 0 | 161,654 | 4.6 | 0 | 86 / 82 | Repaired after 39 s |
| `zone-gray-slow` | 87,300 | 1.07% late packets | 0 | 96,026 | 4.5 | 0 | 59 / 311 | A partition moved twice; back after 51 s |
| `zone-gray-lossy` | 87,300 | | 0 | 0 | 1.4 | 0 | 45 / 20 | Its only failure: the zone kept 42 partitions |
| `zone-gray-cut` | 87,300 | Steal 9.9% | 0 | 261,256 | 7.4 | 19 | 63 / 2,621 | The zones kept their partitions |
| `zone-gray-paused` | 87,300 | Steal 17%, late packets | 0 | 1,618,830 | 8.8 | 88 | 221 / 2,621 | 2 of 42 back after 2 minutes |
| `zone-restart` | 87,300 | Steal 6.9% | 54,362 of 100,725 | 4,101,288 | 15.3 | 213 | 55 / 70 | `safe-to-stop` accepted each zone |
| `fleet-reconnect` | 144,900 | Generators | 127,466 of 150,000 | 2,785,823 | 17.2 | 40 | 94 / 16,777 | 118,671 leases not renewed in 30 s |
| | 90,000 | Generators, steal 16%, late packets | 94,675 of 103,845 | 1,701,945 | 19.4 | 51 | 66 / 15,729 | |
| `fleet-cold-start` | 144,947 | Lag p99 116 ms | 145 | 6,014,452 | | 73 | | 147,374 of 150,000 never acquired |
| | 90,000 | | 469 | 3,717,892 | | 82 | | 101,173 of 103,845 never acquired |

The valid cold start shows a lasting collapse at under half of the capacity: the nodes stayed 100% busy for the whole run, and the goodput ended at 582 a second.
Steal time takes CPU time from the nodes, so the runs with 7% or more probably overstate the damage.

`bench/peak --scenario fleet-reconnect --rate 19500 --search` gave **14,387 ops/s**, or 1,106 workers, which is 7% of the capacity. All its trials were valid, and none lost a lease.
The last lease was renewed after 2.5 s at 13,000, 2.8 s at 14,387, 3.2 s at 15,135, 3.0 s at 15,922 and 3.8 s at 19,500.

The short forms ran on six shared cores, on a later product than 0.3.0's. In four runs each, `zone-loss` took 37 to 86 s before its return was limited to 40 s, `fleet-reconnect` 35 to 41 s, and
`fleet-cold-start` 27 s. They showed only expected symptoms. `fleet-reconnect` lost leases in every run.

## The new mechanisms on ten shared cores

`--zone-cores 1` puts a zone's four nodes on one core. The durations and limits are those of the full form. **The machine was shared, and all runs but one are invalid.**
The same load took from 45 to 95% of the generators' cores within one run, and steal time later reached 60%. So these runs found bugs, and show no pass at the specified size.

Two zones, on two cores, sustained 90,000 ops/s and not 94,679. Three sustained 135,000 and not 202,500; that search was cut short. 0.3.0 had needed twice the cores for 116,000 and 193,000.
Each row is one run, before [the changes for a zone's return](zone-return.md) and [for stragglers](stragglers.md), except the last.

| Scenario | Rate | Invalid because of | Lost leases | Failed calls | Longest renewal, s | Missed |
|---|---|---|---|---|---|---|
| `zone-loss` | 67,500 | | 0 | 0 | 1.6 | Nothing |
| `zone-loss-permanent` | 67,500 | Generators, late packets, steal | 0 | 0 | 2.2 | No repair in 2 minutes, because the survivors counted as overloaded; p99 |
| `zone-gray-slow` | 67,500 | Late packets, steal | 0 | 0 | 1.1 | p99 afterwards: 393 ms after 90 |
| `zone-gray-lossy` | 67,500 | Late packets, steal | 0 | 0 | 2.7 | p99 afterwards: 688 ms after 115 |
| `zone-gray-cut` | 67,500 | Late packets | 0 | 0 | 0.4 | Nothing |
| `zone-gray-paused` | 67,500 | Late packets | 0 | 0 | 1.8 | Three failovers that never happened; see below |
| `zone-restart` | 67,500 | Generators, late packets | 0 | 0 | 2.3 | The limit of 1 s, in one zone of three |
| `fleet-reconnect` | 101,000 | Generators, steal | 0 | 184,318 | 10.9 | The rate was not sustained before the cut |
| `fleet-cold-start` | 101,000 | Generators, steal, late packets | 28,555 | 2,812,980 | | Everything; the generators lagged by 24 s |
| `fleet-cold-start` | 80,000 | Generators | 0 | 38 | | Nothing |

The highest rate that passes both `zone-loss` and `fleet-reconnect` was not measured. Two full `rack-loss` runs were stopped after 5 minutes at 40 to 60% steal time, and the full `node-return` and `slow-node` did not run.
One full `reconnect-storm-fleet` lost no lease and failed no call, with a longest wait of 2.7 s, but its generator lagged.

### What they found

- **A paused leader logged failovers that never happened.** On resuming, it proposed them before it heard of its successor. The leader now logs an epoch at its commit.
- **One short stall cost a later failover 3 s.** A light client keeps a node's last window until its next response, and a window deferred the ping by 2 s and lengthened its timeout by 1 s.
  An overdue renewal's first ping is now exempt. With 30 to 50% steal time, the short `zone-loss` had renewals of 3.1, 1.8 and 2.9 s, and the short `fleet-reconnect` ended after 3.4 to 5.1 s in five of five runs.
  Afterwards, with 10 to 14%, they had 2.2 s, and 3.1, 1.5, 1.2, 1.2 and 1.3 s. The steal times differ, so only the unit test isolates the change. The 3.1 s is unexplained.

None of those short runs lost a lease or failed over a healthy owner, so their marks no longer excuse a lost lease. They still excuse delays, which a shared machine causes.

### In the simulator

| Cluster | Scenarios | Result |
|---|---|---|
| 48 nodes, 512 partitions, a quarter of the reads | All seven of zones, seed 1 | No violation. The longest renewal took 1.8 s. |
| 240 nodes, 512 partitions, 120 workers | The same, seed 1 | 6 of 7. The longest renewal took 0.8 s. In the slow zone, a partition moved twice. |
| 12 nodes in three regions | The same, seeds 1 to 3 | 19 of 21. In the others, balancing moved a partition in the fault's first 2 s, before any report showed it, and the handover moved it again. |
| 12 nodes | `TestPeakFleetColdStart`, seeds 1 to 30 | 23 passed, and none lost a lease or failed a call. In the others one second's goodput fell to between 71 and 80% of its best. |

The 240 nodes at first had a p99 of 0.9 to 1.8 s without any fault. A page of routes spans several packets, the simulator reordered them, and the client dropped five of six such responses.
Those runs used a client that joins the packets in any order, which brought the p99 to 7 ms.

In that cold start, handshakes take half of the CPU time for 5 s, and the mix shifts from reads to acquisitions, each of which needs a probe and a write. The count of operations dips although the nodes stay busy.
