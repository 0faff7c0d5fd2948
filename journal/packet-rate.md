# Fewer packets for each operation

At [full size](target-size.md) the nodes are busy with packets. [`bench/packet-rate`](../docs/internals/benchmarking.md#a-packet-rate-for-each-node) reproduces that limit on one machine.

## Method

Twelve nodes share six cores, with TLS and their data in memory. Each link carries 4,000 packets a second each way, an eighth of the real machines'. A worker renews 15 leases every 5 s, and a
scheduler sends 83 reads a second to each node. The interfaces segment before the limit and the counters, so no offload hides a packet. A run meets the limit if both p99 are within 100 ms, and no call fails.
The generator checks every answer. Runs lasted 5 to 8 s after a warm-up of 7 s, beside other work on the machine's other cores. The new builds had no profile-guided optimization, and 0.4.0 had.

The model differs from the real machines in two ways. It has no delay and little jitter. And a node has its eight peers at any scale, so their partial packets weigh eight times as much.

## Packets for each operation

An operation is 0.23 renewals and 0.77 reads. Each packet between peers counts once as sent and once as received.

| Kind | 0.4.0 at 36,000 ops/s, MTU 1,500 | Now at 46,000 | Least | 0.4.0 at 40,000, MTU 9,000 | Now at 63,000 | Least |
|---|---|---|---|---|---|---|
| Received: renewals and pings | 0.231 | 0.231 | 0.231 | 0.231 | 0.235 | 0.231 |
| Received: reads | 0.445 | 0.319 | 0.12 | 0.462 | 0.273 | 0.12 |
| Sent: their answers, for renewals and pings | 0.230 | 0.231 | 0.231 | 0.231 | 0.235 | 0.231 |
| Sent: for reads | 0.546 | 0.360 | 0.23 | 0.579 | 0.279 | 0.12 |
| Peers: full segments | 0.083 | 0.058 | 0.13 | 0 | 0 | 0.02 |
| Peers: partial segments above 300 bytes | 0.237 | 0.256 | 0 | 0.264 | 0.192 | 0.05 |
| Peers: smaller ones, without entries | 0.094 | 0.068 | 0 | 0.048 | 0.015 | 0 |
| Peers: bare ACKs | 0.078 | 0.048 | 0 | 0.046 | 0.018 | 0 |
| Heartbeats, reports, joins, probes: each | under 0.004 | under 0.004 | | under 0.004 | under 0.004 | |
| **All sent** | **1.27** | **1.02** | **0.59** | **1.17** | **0.74** | **0.42** |

"Least" spends the 100 ms well: reads are held for 75 ms, so six share a request packet, and a link writes every 20 ms. Pings are too few to separate from the renewals.
Entries, acknowledgements and confirmations share segments, so only their bytes can be told apart. A build that counted them had 1,320 bytes between peers for each renewal, on a node with few callers:
61% entries, 30% the messages' headers, 4% those of appends, 4% confirmations and 1.5% acknowledgements.

**Both versions use every packet that the limit allows,** from far below their highest rate. Batches form only once a queue has, so the highest rate is set by the queue that each batch size needs.
With 0.4.0 a read passed that queue three times before the client held it for 6 ms.

## The result

**The target of 1.25 and 1.5 times 0.4.0's rate was met in one series, and not confirmed in two later ones.** Cells have thousands of ops/s, and the read p99 in ms. Bold runs met the limit. The versions alternated.

| Series | 0.4.0, MTU 1,500 | New | 0.4.0, MTU 9,000 | New |
|---|---|---|---|---|
| 1: `30e3e3f9` less a few unrelated commits | **38: 89** | **46: 79**, **50: 72**, 46: 120 | **44: 72** | **63: 94**, **68: 83**, **63: 69** |
| 2: `9990a78d`, with up to 6% steal time | 39: 125, 36: 251, 33: 101 | 51: 156, 47: 315, 44: 252 | 46: 212, 43: 117, **40: 78** | 70: 454, 65: 886, 61: 215 |
| 3: `9990a78d` | **38: 83**, 40: 587, 37: 133 | 49: 105, **46: 100**, 49: 383 | **45: 72**, 48: 120, **45: 86** | 68: 143, 63: 257, 59: 357 |

The highest rates that ever met the limit are 38,000 and 50,000 at an MTU of 1,500, a ratio of 1.32, and 45,000 and 68,000 at 9,000, a ratio of 1.51. Series 3 alone gives 1.21, and no passing run at 9,000.
No call failed in any of these runs, and the median read was about equal at those rates: 38 against 43 ms, and 43 against 40.

In the earlier misses that we examined, single seconds with a stall of a node or of the generator set the p99. Two nodes share a core, and the higher rates keep it 60 to 95% busy.
Series 2 and 3 also have the later changes to slow nodes and cold starts. **We did not separate their effect from the noise.** That needs both commits in turn on an idle machine, for 60 s each.

## Each change alone

Each row adds one change to the path's MTU, at 40,000 ops/s and an MTU of 1,500, in two runs. The limit fixes the packets at 1.12 to 1.20, so a gain shows as less latency.

| Change | Renewal p50, ms | Read p50 | Read p99 | Note |
|---|---|---|---|---|
| Only the path's MTU | 42, 39 | 52, 51 | 109, 101 | 0.4.0 has 38, 47 and 125 at 39,000. At an MTU of 9,000 and 46,000, the read p99 was 130 and 86: **no gain alone.** |
| Reads are also held for three times the mean excess over a second | 24, 23 | 46, 42 | 84, 82 | 0.22 request packets instead of 0.35 |
| A slow response waits longer for the rest of its packet | 34, 36 | 42, 46 | 106, 115 | 1.16 packets answer one of reads, instead of 1.47 |
| A paced link sends full segments at once, and its hold decays over 300 ms | 36, 30 | 46, 38 | 158, 80 | 0.055 bare ACKs instead of 0.076. The old hold let out a full and a partial segment, which draw one. |
| At most four rounds in a link's hold | 33, 33 | 40, 39 | 89, 74 | Fewer headers, and cores 63% busy instead of 80%. A node with many callers already has the longest round. |
| Responses are split to fill packets | 45, 39 | 55, 51 | 124, 100 | No gain alone, with two reads in a packet. With five, we reckon 2 to 3% of all packets; that was not measured. |

## The path's MTU

A session kept the size of its join, at most 1,400 bytes. [The protocol](../docs/internals/protocol.md#path-mtu) now has probes.

| Choice | Alternative | Reason |
|---|---|---|
| The client searches, and states the size in each header | The node searches, as a QUIC sender does | Nothing acknowledges responses, so only the client sees a loss. The node keeps no state but the size, and a lost packet loses no update. |
| Four sizes in one probe | A binary search | One round trip, and no timer. Sizes that the node's interface rejects cost no packet. An MTU of 9,000 is used to 98%. |
| Only after 16 full packets | At each join | 130,000 workers with small responses would cause 25 million packets. |
| A check is a large and a small answer | Lower the size after any loss | Under congestion that would multiply the packets by up to seven, when they are scarcest. |
| Requests stay at 1,200 bytes | A search in both directions | That holds about 20 reads, and a scheduler has a few for each node. The node's receive buffers stay small. |
| At most 8,800 bytes | 16 KiB or more | It fits all common jumbo frames, and keeps a key within the usage limit of GCM. |

## What lost, and what was not built

| Option | Evidence |
|---|---|
| [Links hold for the whole queue delay, and responses for up to 25 ms](packet-rate/longer-holds.patch) | It missed the limit in all eight runs from 47,000 to 68,000, with a read p99 of 108 to 265 ms, and met it at 46,000 and 52,000 in two others. That may be the noise above. On twelve separate machines, jitter raised the median read from 21 to 29 ms, for 1.48 packets instead of 1.89. |
| Links hold for twice the queue delay | Read p99 886 ms instead of 284 at 50,000, and 264 instead of 157 at 64,000 with an MTU of 9,000 |
| A decay of 1 or 2 s for links; a threshold of 4 or 5 ms for reads | No difference beyond the noise, and both would add to the holds that jitter causes |
| [Hold reads only for a queue that four samples show](packet-rate/standing-queue.patch) | It aims at that jitter, which the model lacks. One run at 63,000 with an MTU of 9,000 had a read p99 of 81 ms. Not adopted, as it ran neither on separate machines nor through a reconnection. |
| Shorter message headers; confirmation by one replica | Not built. Longer rounds remove most headers, and confirmations are 4% of the bytes. [One replica](peer-packets.md#what-changed-nothing) had saved 3% of the packets. |

## What stands in the way

- **A renewal is its own exchange,** and its entry goes to two peers. That is 0.36 packets of each operation at an MTU of 1,500.
- **The busiest node sets the rate.** It has the hottest keys, and reaches its limit while the mean node is 5 to 10% below.
- **Holds buy packets with latency.** The median read takes about as long as 0.4.0's at its own highest rate, but a stall of 30 ms then drains slowly, and sets the p99 of a short run.

## Costs elsewhere

`fleet` with TLS on 3 x 2 cores at 260,000 ops/s, three alternating pairs of 8 s, before the last shortening of the holds. Five of the six runs were invalid for the generator's lag, so their p99 says nothing.

| | Before | After |
|---|---|---|
| Server µs/op | 16.1, 17.7, 18.9 | 16.3, 17.4, 18.1 |
| Read p50, ms | 3.0, 2.3, 2.5 | 2.9, 2.4, 3.1 |
| Mean `link_send`, ms | 0.09, 0.08, 0.08 | 0.08, 0.08, 0.11 |

A lost packet of responses now costs up to 8,800 bytes of them, and those that it shares with its neighbors.

## What we had wrong

- **"Jumbo frames will halve the responses' packets."** A scheduler's packet had 1.3 to 1.8 reads, so there was nothing to merge until the holds grew.
- **"A limit that starts at once measures the highest rate."** It measured the recovery from an overload. The benchmark now lowers it in steps.
