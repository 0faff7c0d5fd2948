# Overload and a slow node on separate machines

The admission rules and the client were tuned on one busy machine, where the generators compete with the nodes. These runs test them
where each side has its own cores, and packets cost CPU time. [earlier-figures.md](earlier-figures.md#overload) has the setup.
The generators checked every answer. The histories were not checked.

## A flood of 90,000 reads a second

Each row is one run, except the last. Only the first two shared their machines.

| Version | Goodput in the flood | Renewal p99: median second; worst second | Leases lost | Failovers |
|---|---|---|---|---|
| 0.1.0 | 10,000, and 0 from 16 s on | 15 s; 15 s | All 35,000 | Many |
| `653265c`: the node sheds from 50 ms of queue delay | About 43,000 | About 230 ms; 3.4 s | 0 | 0 |
| `10dd0da`: from 300 ms, with other tuning | About 63,000 | About 620 ms; 1.3 s | 0 | 0 |
| `5732777`, three runs | 73,000 to 75,500 | 557 to 590 ms; 1.0 to 1.3 s | 0 | 0 |

The higher target trades renewal latency for goodput. Goodput keeps rising with the offered load, presumably because a busier client puts
more reads in each packet. So "twice the capacity" is approximate: we took 0.1.0's 60,000 ops/s, and did not search again.

The worst second is at the flood's start, when 3,000 clients begin to send with no window.

## One machine adds 100 ms

| Version | Renewal p99 before | Seconds above twice that |
|---|---|---|
| `653265c`: handover only | 57 ms | 9 |
| `5732777`: the node also pushes the new routes, three runs | About 50 ms | 4, 4, 4 |

One of the three runs had 41 failed calls, whose cause we did not record. We repeated the fault three times on `13daabc`, with a different node each time.
No call failed, p99 was high for 4 to 5 s, and the histories of 7.5 million operations passed `check`. The 41 remain unexplained.

## The same code fails on one machine

`verify --scenario read-flood` gives three nodes 30% of one core, and reached only 27% to 43% of its capacity with a renewal p99 of 2 to 4 s.
We do not know why it differs so much. One untested guess is that small windows take away the batching on which that capacity depends.

| Full scenario, on 8-core machines | `10dd0da` | `5732777` |
|---|---|---|
| `slow-node`, `idle-watchers`, `renewal-overload` | Pass | Pass |
| `cpu-starvation` | Passes, at a measured capacity of 40,000 | 277 of 46,066 leases lost, at a higher one |
| `read-flood`, `read-flood-grpc` | No lease lost; goodput and p99 missed | Not run |
| `read-flood-http` | No lease lost; p99 missed, and 33 epoch changes | Not run |
| `node-return` | No lease lost; a wait of 3.1 s | Not run; see [node-return.md](node-return.md) |

In the simulator, `read-flood` misses its renewal p99 by up to 10% on 11 of 24 seeds, and `packet-flood` fails on all 24, most of them with lost leases.
There the queue is in the network, where a node cannot measure it.
