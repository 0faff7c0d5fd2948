# An independent record of the promises of 0.4.0

## The problem

[The audit](independent-audit.md) has no TLS, zones, sessions, transfers, shared locks, Java or etcd in its random faults, and the conformance suite runs one client at a time.
So nothing had recorded all clients at once, on the same keys, through the faults that the manual says they survive. This check was made from the manual, by no author of the code.
[The list](promise-record/promises.md) has 56 promises. The record checks 43 of them, some in part, and 13 not at all.

## The method

[The recorder](promise-record/recorder.patch) starts three controller members and six nodes in three zones, with default settings. Each has a network namespace, and ext4 on a loop device.

```sh
git apply journal/promise-record/recorder.patch
go build -o /tmp/epochkv ./cmd/epochkv && go -C internal/testing/etcdcompat build -o /tmp/promises ./promises
javac -d /tmp/classes -cp /usr/share/java/gson.jar $(find java/src/main -name '*.java' ! -name module-info.java) java/src/test/java/io/github/epochkv/conformance/Adapter.java
sudo unshare -nmpf --mount-proc sh -c 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && /tmp/promises -epochkv /tmp/epochkv \
  -java-class-path /tmp/classes:/usr/share/java/gson.jar -output-directory /tmp/record -duration 8m -tls -final restore'
python3 internal/testing/etcdcompat/promises/check.py /tmp/record/record.jsonl --plant
```

- **Clients.** Go with UDP and with `TCPOnly`, Python, Java, HTTP, gRPC and the commands share 32 registers and 18 locks. etcd's Go client has its own in a namespace. The first four are
  [conformance adapters](../docs/internals/conformance.md#the-adapter) on machines of their own. An eighth of the register calls have a timeout of a few milliseconds, so that outcomes are unknown without a fault.
- **Load.** Beside about 300 recorded calls a second, `epochkv bench` renews and reads 6,000 leases at 5,000 operations a second, and checks its own answers.
- **Faults.** A full run has 34 kinds of episode, listed in `faults.go`: kills, pauses, cuts, delay, loss, power loss, stalled, empty and old disks, a zone's loss, moves and splits, the controller's failover, rollback and recovery,
  faults of the clients, and a new authority. A *mixed* episode overlaps faults on three or four servers and a client. The run ends with a restore or with accepted losses, just after 48 leases were acquired, half of them in sessions.
- **Check.** One monotonic clock times everything. Each value is unique, so the versions in answers and events give each key's order, and no search is needed. A hold lasts until the deadline that its client reported, or until its release is sent.

All runs had four cores of a busy virtual machine, often two clusters at once, and 5 to 20% of steal time. They show answers, and say little about speed.

### The checker detects violations

| Planted | Result |
|---|---|
| 23 alterations of a real record, by `--plant` | The expected rule reported each. |
| Nodes whose semaphore admits one more, whose claim succeeds twice, and whose session ignores its reservation | 285 violations in 30 s, among them 129 of **overlap**, 47 of **token-identity** and 32 of **attached-key-early** |
| An `accept-loss` that revokes no session | 3 of **overlap** |

## Results

**No run had a wrong answer or a loss. The Python client broke the bound of 10 s.**

| Commit | Runs | Calls | Unknown outcomes | Grants | Watch events | Episodes | Violations |
|---|---|---|---|---|---|---|---|
| `ce433024` to `1face91a` | 12, three with TLS | 912,566 | 21,512 | 45,807 | 1,475,179 | 124 | Only [the recorder's own](#reports-that-were-the-recorders-fault) |
| `26109019` | 4, one with TLS | 308,874 | 9,593 | 19,285 | 643,586 | 78 | The same |
| `47b8a8b8`, the final behavior | 4, two with TLS | 328,088 | 10,969 | 21,892 | 667,897 | 78 | 3 of **failover-bound**, in Python |

Episodes include quiet ones. The longer runs on the last two commits, with the background load's own counts:

| Commit | Flags | Episodes | Longest bounded wait | Load: operations; errors; lost leases |
|---|---|---|---|---|
| `26109019` | `-seed 21 -duration 480s -final restore` | 35 | 9.2 s | 2.31 million; 0; 0 |
| | `-tls -seed 22 -duration 480s -final accept-loss` | 35 | 5.7 s | 2.27 million; 391; 0 |
| `47b8a8b8` | `-tls -seed 41 -duration 480s -final restore` | 30 | 7.3 s | 2.28 million; 19,398; 0 |
| | `-seed 42 -duration 440s -final accept-loss` | 27 | 6.6 s | 2.08 million; 6,634; **4,836** |
| | `-tls -seed 43 -duration 200s -final accept-loss`, with only `outage-mixed` | 14 | None applies in them | 0.99 million; 0; 0 |

The load had no wrong answer. For six minutes of the third and fourth run, three clusters shared the four cores, and the load fell behind by up to 37 and 84 s.
It lost those leases then, around outages of two zones and of all servers. Those two runs also ran out of time before their last kinds of episode.

`audit/scripts/run-local DIRECTORY 8m SEED`, with Python, had no violation either: 320,976 operations and 20 episodes on `ce433024` with seed 9001, and 332,578 and 22 on `26109019` with seed 9002.

### The Python client misses a failover

In a zone's cut of 8 s, Python's calls waited 9.2 s, and ended only with the cut. The other clients took a second. Three cuts of 25 s did not repeat that, nor did two with a new client whose endpoint was in the zone.
Wrong guesses were an isolated node that keeps the route subscription, and an inflated round trip. The missing condition was an earlier fault: the client had lost its replies 13 s before.

With `-episodes lose-client-replies,probe-long-cut-z2`, one cut of three then kept the old routes for 20 s, and three calls failed after 15 s. A trace showed why.
The earlier fault had marked every node as failed for 30 s. So `Router._select_node` dialed an endpoint again each time, waited for that dial, and started no query.
A call counts as stalled only for moments, because its owner keeps answering, and by the next moment another dial was due.

A patch waits for a dial only if the best node has failed in the last 2 s. With it, five such cuts had a longest wait of 5.2 s.
That is little evidence against a rate of one in three. It is [applied now](bugs/python-misses-failover-after-outage.md).

### Reports that were the recorder's fault

Each was examined in the record before the recorder or a rule was changed.

| Report | Cause | Change |
|---|---|---|
| **failover-bound**: an HTTP put took 10.8 s in a zone's power loss | Inferred: each attempt went to a random node, and cost 1.5 s at a dead one. | The adapter avoids a silent node for 5 s. |
| **withdrawn-identity**, 90 times | The second replacement of the authority gave the withdrawn client valid files. | A directory for each |
| **lock-order**, 3 times | The waiter's reads took 0.7 to 1.5 s then, after a change of owner and in a new JVM. The record has no arrival times. | The rule is weaker: it needs prompt reads, and a healthy cluster. |
| **etcd-revision-order**, once | Two lines of the file were out of order. | The checker sorts them. |

Not counted are a first run at idle priority, which found errors in the recorder, and one with TLS in which the recorder crashed.

## Attempts to break new mechanisms

| Mechanism | Attempt | Result |
|---|---|---|
| [Slow nodes](slow-node.md) | 100 ms on one node; then a new leader, its restart, the loss of another zone, and a second slow node. All nodes slow. One run. | Marked after 3.9 s, and without partitions after 6.2 s. It got none until its probation ended, and nothing moved while all were slow. Two slow nodes in two zones of two nodes each made one whole zone slow, with its healthy node. |
| | A node runs for 60 ms of each 300 | Without partitions after 4.0 s. In another run, with two clusters on the cores, it kept its partition for all 15 s; we infer that too few nodes had spare CPU time. No run showed a [straggler's](stragglers.md) partial handover. |
| [A backup's spill file](backup-stream.md) | `spill.py`: 190 MB in one tag are overwritten while the backup is paused. The owner's disk then fills completely, or to 40 MiB; or the owner or the command is killed. One run each, and two more that missed the file. | The spill got `ENOSPC`, no node exited, and no write took over 2.8 s. Each finished backup restored one moment's state. No node kept a temporary file. |
| The Go client's hold of reads | Six readers, and 100 ms added to the path | **A small bug.** On a TCP connection from before the change, the median read took 161 ms, against 125 on a later one and 124 over UDP. That lasted for the whole 40 s, and 70 s in another run. The minimum latency never rises, so the longer path counts as a queue. |
| [The thread pool](thread-pool.md) | Each thread gets a random core and priority every 0.3 s, also during moves; once with the race detector and TLS | No violation, race or exit |
| | The generator on the nodes' cores | **A small bug.** With a `Poller`, it sent 3,669 and 1,347 of 5,000 operations a second, on 0.10 and 0.06 cores; `--interface blocking` sent 5,016 and 4,946 in turn with it. Its lag reached 110 s, and it lost thousands of its leases in outages. We suspect the loop's yields. The runs from `26109019` on use blocking calls. |
| [The suspended lease delay](sessions-and-accepted-loss.md) | One or several lost partitions, killed commands, splits, power losses, and a rollback of the controller | No overlap. Disks that return, and a request without `session_proof`, were not tried. |
| The comparison of restarted copies | Restarts of all nodes, power losses, splits and accepted losses | No false mismatch, and no move that hung. No real divergence was planted. |
| [The Go client's reconnection](reconnection.md) | Cuts of 1 to 8 s, a cut from one node, and a return to four of six nodes | No lost lease of 20 s. No call that the bound covers took over 5.7 s. |

After a replacement of the authority, one etcd watch ended with `PermissionDenied`, which etcd's client does not retry. The manual allows that rejection for a second.

## Not covered

- The 13 promises that the list marks *No*, and the parts that it excludes.
- Separate machines, a load near the capacity, overload, more than about 30 partitions, and large data beside `spill.py`.
- Clocks, suspends, damaged files, changes of the controller's group, changes of address, and upgrades. The audit has some of them.
- The 10 s bound in mixed episodes and other outages, for etcd, and for a client with its own fault. An HTTP or gRPC call may try several nodes within it.
- The background load's calls are not in the record.
