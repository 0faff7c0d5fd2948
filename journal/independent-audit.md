# The independent audit

**Problem.** The simulator and `epochkv verify` share one history checker, and their authors knew the code. A wrong assumption
would be in both. [The audit](../audit/README.md) was written from the documentation alone.

## Choices

| Question | Choice | Instead of |
|---|---|---|
| Clocks of several recorders | Each has its own keys and one monotonic clock. A proxy in the process isolates a single holder. | Shared keys with intervals widened by the skew, which hides short violations. Not built. |
| Cost of the search | At most 4 workers on a tag, new tags every 5,000 requests, and an unknown write takes its version from the first read that shows its value. No search has timed out. | Long-lived keys, on which unknown writes pile up. Not built. |
| When the 10 s apply | For each partition, from its members and each fault's onset and recovery | The controller's health, which would let it excuse itself. Whole episodes, of which half were exempt, two real outages among them. Whole episodes for each partition, which hid a wait of 14 s. |
| Meeting an epoch change of a few milliseconds | 12 workers request changes for 5 s around the fault. On `5d39168` that stopped a partition in 5 of 5 outages of the controller. | One change every 4 s, which did so in 1 of 5 |
| Power loss on one machine | ext4 on a loop device, shut down without flushing | SIGKILL, which keeps the page cache |

## Does it find bugs?

Ten bugs planted in commit `c0a9659`, with `run-local DIRECTORY 10m 7` of that commit, unless a seed is named. The unmodified code passes that run.

| Bug | Main rules reported |
|---|---|
| `acknowledge-on-one-copy` | linearizable, watch-gap |
| `skip-read-confirmation` | None with seed 7; old-epoch with seeds 9, 19 and 57, selected afterwards because they cut an owner from other nodes but not from the recorder |
| `skip-fsync` | linearizable, token-order, lease-overlap, epoch-reuse |
| `seal-with-one-reply` | linearizable, first-outcome, failover-bound |
| `child-restarts-versions` | linearizable, token-order, lease-overlap |
| `forget-request-outcomes` | linearizable, token-identity, watch-source |
| `expire-early` | early-expiry, lease-overlap |
| `watch-skips-event` | watch-gap |
| `lock-granted-to-expired-waiter` | expired-waiter, which needs time without faults: 3 s between episodes hid it |
| `trust-any-marker` | linearizable and watch-gap with seed 505; none with seed 439. Both were selected for their old disks. |

`trust-any-marker` escaped until three things had changed: an old disk keeps the marker, the lagging member is killed rather than paused, and the
image is seconds old. The first change alone, and the first two together, did not catch it in one run each.

Ten entries of a real trace were altered, and one check of that copy reported each.

| Alteration | Rule |
|---|---|
| A stale read; a lost write | linearizable |
| A lowered token; a second holder; a renewal after a revocation | token-order; lease-overlap; ended-lease |
| An answer under an old epoch; a removed event | old-epoch; watch-gap |
| An outcome forgotten within 20 s; a repetition that applies again after 8 minutes | outcome-retention; first-outcome |
| A wait of 11 s during an outage of the controller | failover-bound |

On `d6dd523`, the first removal of an event was accepted, rightly: it was its tag's first event, and its write had been answered before the watch was established.
The removal of a later event was reported.

## What it found

No run had a wrong answer, on one machine or on separate ones. Every finding of the latter came from reading waits and logs that the checker had accepted.

| Commit, on 20 machines unless stated | Operations | Episodes | Longest wait within the bound's conditions |
|---|---|---|---|
| `7b9b915` | 9.7 million | 71 | |
| `c0a9659` | 6.6 million | 67 | 3.0 s |
| `abe0b8b`, ended early for a fix | 4.9 million | 50 | 6.7 s |
| `cc30813`, likewise | 1.9 million | 18 | 1.8 s |
| `5bd2ba2` | 5.6 million | 63 | 14.2 s; 7.5 s with the exemptions of that time |
| `00548ff`, on 16 | 2.9 million | 67 | 4.8 s |
| [`d6dd523`](#the-last-run-before-010), on 16 | 2.5 million | 59 | 4.4 s |

A run of `0e12087` was abandoned unchecked after 9 minutes, for a fix. The last five plans were selected beforehand, for having every kind of fault three times.
In the last two runs, a failed disk was `chattr +i` on its files. Each machine logged the faults' times by its own clock, and onsets were moved 0.1 s earlier for the offsets between clocks.

| Finding | Result |
|---|---|
| After an operator's move, a partition kept two copies in one rack for minutes. Two losses of that rack stopped it for 17 and 40 s. | Fixed: the move's pin had blocked diversity. |
| The controller lost its majority during an automatic handover, and later during a move. The partitions waited 30 and 34 s, and the load lost 938 and 299 leases. | Postponing changes only narrowed it. Fixed by [provisional service](provisional-service.md): in 11 outages during bursts, the longest wait was 0.75 s. |
| On `abe0b8b`, `node remove` found no leader for 12 s, although three of five members were healthy. Repeated with a killed owner, that was two defects, each without a failover for the whole cut of 20 s: a leader that the surviving copies cannot reach, and a leader whose majority includes a stalled disk. | [Fixed](../docs/internals/controller.md#partial-cuts). Eight variants failed before, and wait at most 1.8 s now. |
| One of 100,000 simulator seeds on `cc30813` placed no partition. A node that was drained before the first placement did not count as registered. | Fixed |
| A watch cursor from before a move to a node without a copy gets `HISTORY_LOST`, if the partition had a write in between. | Documented |
| Deletes do not always make room under a quota at once: a put can be refused just after them. It succeeded within 22 ms in 40 trials. | The documentation and its test were changed to "within a second"; the system is unchanged. |
| On `5bd2ba2`, two single deliveries of a watch over HTTP took 7.5 and 14.2 s. The second ended before the slow disk that exempted its episode began. | [Fixed](#stalled-readers-and-large-segments). Exemptions now begin and end with their faults. |
| On `00548ff`, a rack returned after 10 and 16 s. Healthy owners then seemed unreachable for up to a second, and lost partitions in needless failovers. Calls waited up to 3.4 s. | Open, and within the bound. An untested guess is that catch-up saturated their single cores. |

With a random choice between `5d39168` and the new code at each process start, 31 outages of the controller with faults on nodes gave no violation in 743,000 operations.
One idempotency key was repeated up to its limit, across a split: it gave the first outcome after 597 s, and was a new write after 605 s.

## Stalled readers and large segments

The recorder stops reading 15% of its streams for up to 20 s. When it reads again, its receive window can reopen to less than one segment,
if segments are tens of kilobytes long. The sender then waits for its persist timer, which has doubled throughout the stall. `ss -ti` on a node showed
`rto:240 backoff:6 mss:49664 snd_wnd:33792`, with 1.9 MB unsent and nothing unacknowledged. Five and six doublings give about 7 and 14 s.
Those match the two waits on `5bd2ba2`, whose network had an MTU of 60,000; the state of their sockets was not recorded.

The reproduction joins two network namespaces by TUN devices, and needs no fault. Each reader stalls for up to 20 s.

| Sender | MTU | Sender's option | Readers that then got no byte for 2 s | Longest silence |
|---|---|---|---|---|
| A bare TCP program | 60,000 | | 43 of 1,800 | 14.7 s |
| | 9,000 | | 0 of 1,800 | 0.7 s |
| | 60,000 | `TCP_RTO_MAX_MS` 1,000 | 0 of 1,800 | 1.1 s |
| | 60,000 | `TCP_MAXSEG` 8,960 | 0 of 1,800 | 0.6 s |
| A node's watches over HTTP | 60,000 | | 106 of 400 | 15.8 s |
| | 60,000 | `TCP_MAXSEG` 8,960 | 0 of 800 | At most 0.3 s |

Every listener now sets `TCP_MAXSEG`. The other option needs a recent kernel, and makes TCP give up sooner during a cut.
Loopback and veth devices did not show the delay at any MTU, so `run-local` cannot find it. A first control in Python showed
long waits with every setting, probably for lack of CPU time.

## Checks that ran once

A second pass over the unchecked promises, again from the documentation alone, found three faults in the product, all fixed. `kubernetes.Lock` returned an
earlier term's token after its key had been deleted. `epochkvtest`'s `RestartNode` failed while the test process started subprocesses. A silent TLS connection was closed
after 7 s, not 5. Four statements in the docs were corrected or added. `certs issue --valid-for 1s` can fail because the certificate has already expired; that stays.
These checks depend on time or load, so each ran once, against `epochkv dev` on 8 shared cores and tmpfs:

| Check | Result |
|---|---|
| 24 backups of 300,048 keys under transactions, each with a kill, pause, SIGTERM, move or split after its start | All complete, with whole transactions |
| A killed node among 8, with 32 partitions | Healthy after 30.9 s, or 1.2 s with `--lost`; even again 6.7 s after its return, on distinct racks |
| `--split-size 4MiB`; `--busy-request-rate 1000` | Splits by size and by load, and none for a single tag |
| 5,000 TLS clients with locks, and all three nodes killed for 1 s | No lease lost; none of 84,336 puts failed, and the longest took 8.3 s |
| Puts of 1 MiB from 32 connections for 12 s | 13,981 of 14,859 refused; another tenant's longest renewal 0.46 s; a peak of 336 MiB; the same epoch |
| `--max-client-requests 64`, with both replicas paused | 24 puts for a connection, 48 for the tenant, and 16 further renewals; no refused put applied |
| A node's certificate expires; clients' certificates expire | None of 1,512 puts failed, and it rejoined 0.5 s after a renewal; their connections ended within 14.5 s |
| `Close` during 150,000 calls of `Start` | One callback each; no failed put had applied unless it matched `ErrUnknown` |
| Four Kubernetes electors on `epochkvtest`, and 14 kills of the owner | 173 terms with rising tokens, and no overlap |

## Wrong guesses in the checker

The first runs shared four cores with other jobs, at a load average of up to 130. Each of these was reported as a violation first.

| Guess | Correction |
|---|---|
| One `Lock` gets one token | It queues again if its grant expires before its first renewal. It must then last a TTL, and return its last token. |
| A list is one request | Lists of several pages took up to 14.5 s. The bound applies to each page. |
| A failed gRPC call is the node's failure | The recorder's own handshake had timed out. Calls now wait for the connection. |
| A TTL counts from the end of an episode | Partitions served 4 and 6 s later. The tight bound on expiry starts 5 s after an episode. |
| A server has exited 1 s after a failed write | It drains its HTTP calls for 2 s or more. The script left it down, and the next episode took a second copy. The script now waits. |
| 3 s between episodes suffice | A second node failed while the first was still starting, and waits passed 10 s. Plans keep 12 s. |
| Copying a disk image is no fault | The script pauses the server for it, once for 11 s at a load average of 250. The fault log now has that pause. |

On separate machines, an HTTP or gRPC call to a node that had lost power got no reset, and waited for its whole timeout. That counted as waits of up to 8.9 s.
The recorder now uses TCP keepalive.

## The last run before 0.1.0

[The audit](../audit/README.md) uses only public interfaces and default settings. It found **no violation in 2,456,871 operations** of commit `d6dd523`, during
31 minutes of faults on 16 AMD EPYC virtual machines: 5 controller members and 9 nodes in 3 racks, with one core each, and 2 recorders with two.
Their network was tunneled through those cores, with an MTU of 60,000. `epochkv bench` added 4,000 operations a second, outside the record.
It got no wrong answer, and 93 errors at unrecorded times; the first was a [rejection of a growing backlog](../docs/internals/load-control.md#a-lack-of-cpu-time).

The faults were those of `audit plan --seed 30264 --duration 23.5m --controllers 5 --nodes 9 --recorders 2`, and two
[partial cuts of the controller's leader](../audit/README.md#on-separate-machines): 160 in 59 episodes. An operator meanwhile requested 1,195 moves, 109 splits and 18 drains.

| Subject | Faults |
|---|---|
| Processes | 11 pauses, 20 kills, 6 restarts |
| Machines | 11 power losses, 2 of them of all servers; 3 lost machines; 9 steps of the wall clock |
| Disks | 7 slow, 11 stalled, 10 full, 6 with failing writes, 14 old, 6 empty, 4 damaged |
| Network | 18 isolations, 9 one-way, 5 partial and 5 flapping cuts; 5 times loss, duplication and reordering |

| Promise | Evidence |
|---|---|
| 1, 2 | 4,096 tags are linearizable, with 453,299 acknowledged puts and deletes. Every register was read again at the end. |
| 3 | None of 16,443 requests under an old epoch got data or took effect. No epoch was reused in 3,885 observed changes. |
| 4 | 34,979 retries or resolutions, 58,900 repetitions after an answer, and 1,838 unknown writes that appeared later |
| 5 | The longest wait was 4.4 s [where the bound applies](../audit/README.md#where-the-bound-applies). 1,112,791 calls with the default timeout overlapped an episode, and 56,779 overlapped an exemption. |
| 5, without the controller | 6 losses of its majority for 18 to 63 s, each during a burst of moves and splits; 4 had no exemption, the longest among them. |
| 6 | 59,215 grants, and 13,475 revocations. `epochkv bench` lost none of its 6,000 leases. |
| Transactions, lists, watches | 241,919 successful transactions, 3,425 lists, 539,555 events |
| Stalled watchers | After a reader's stall of up to 20 s, the longest of 6,123 deliveries without an exemption took 1.3 s. |
| Locks, elections | 4,262 grants to waiters, 13,071 observed leaders |
| Upgrades | A rolling upgrade from `5d39168` and back, on one machine |
| Backup, accepted loss, roles, certificates, tenants, quotas, size limits, exit statuses, `epochkv lock` | `go test ./audit`, on one machine |

The checker rejected each of ten violations that were written into this record. At the same commit, 100,000 new seeds of the [simulator](../docs/internals/simulator.md) pass, and all 48 mutants are killed.

One change to the servers is later than this audit: `b7aba4d` makes them wait for the request before they reject an HTTP connection.

## The first pass before 0.2.0

**Problem.** Outside checks found over 20 faults in the code that the run above had passed. It had little data, no overload and no hot key. It also exempted
restarts that exclusions and witnesses now cover. The code had since gained shards, UDP, reads at replicas, shared reads, fences, `Pipeline` and a Python client.

| Question | Choice | Instead of |
|---|---|---|
| A hot key gets 50,000 reads a second from 32 goroutines | Record every write, each version's first read, and each read that fails, differs, or is older than a version known at its call | Recording all, with a search that is exponential in the concurrent reads; or a sample, which misses a rare stale read. Neither was built. |
| Fences | A field of each register in the sequential model, with invented tokens | A rule on the order of tokens, which would not see a failed transaction that raises a fence. Not built. |
| Rejections for overload | The recorder repeats the call, and the whole wait counts | Accepting each rejection, which would hide an outage |
| Faults on separate machines | Each machine runs its own steps of one plan, from a common start time | One machine that sends each step |

Three planted bugs were each reported within 12 s and without a fault (`run-local DIRECTORY 1s 1`): `read-joins-sent-request` and `read-index-is-reused` as
linearizable, and `replica-read-skips-wait` as linearizable, lease-version and ended-lease.

The runs on separate machines had default settings, 3 controller members with one core, nodes with two cores and 1.25 GB each, and 2 recorders. The network was
tunneled through those cores. Disks were XFS on loop devices. The capacity is that of `epochkv bench` alone, from runs of 8 s: the recorders, their hot keys and the
operator's moves and drains came on top. The two long plans were selected beforehand, for having every kind of fault.

| Commit | Run | Recorded operations | Further hot reads | Wrong answers | Other violations |
|---|---|---|---|---|---|
| `1eeb79c` | `run-local DIRECTORY 12m 277`, 22 episodes | 930,158 | 14.9 million | 0 | 19 |
| `15af784` | The same | 940,993 | 16.2 million | 0 | 0 |
| From `c0cf13a` to just before `4af880f` | 6 nodes, 9 upgrades and 2 other episodes in 3.5 minutes | 282,221 | Not noted | 0 | 0 |
| `4af880f` | 6 nodes, seed 301, 27 episodes in 15 minutes | 752,155 | 3.6 million | 0 | 11 |
| `f8710d8` | 9 nodes, seed 341, 75 faults in 33 episodes and 16 minutes | 1,247,231 | 7.5 million | 0 | 5 |

In each of the last two, 2% of all packets were duplicated and 2% reordered for 3 minutes. In the last, replicas answered 4.2 million reads, 45 million requests came
over UDP, and the longest recorded wait within the bound's conditions was 6.8 s. On `4af880f` the four read floods failed in their set-up, and were removed from the fault log.
A first start of the last plan was abandoned unchecked, because its start time had passed. This pass altered no real trace, and ran no simulator seeds or other mutants.

| Finding | Result |
|---|---|
| After a power loss of all machines, the Python client failed every call for the remaining 330 s. grpcio 1.51 polls a channel only during a call, or every 5 s. A disconnected channel fails calls at once, and a connection attempt times out after 3 s. The package's tests use 1.71, which polls by itself. | Fixed: a health check stays pending on a failed endpoint. With one server that starts after 4 s, 1.51 was served after 10.2 to 10.8 s before, and after 5.1 to 5.5 s now. That reproduction showed only the delay, not the lasting failure. |
| On `4af880f`, a renewal over gRPC ended as unknown after 0.4 s, during a handover: "the partition no longer stores the outcome". After a recent overload, the client sent renewals with a `seen_version` of any age. That cause is inferred from the code. | Narrowed: `02eaa4b` limits that age to 20 s. An age just below that still leaves little time for a retry. |
| On `4af880f`, ten calls waited 10.5 to 15 s, in two periods. Each began seconds after an episode with faults on several of the six nodes, while the operator was draining one. Healthy peers then seemed unreachable for up to a second, and the next episode followed within 5 s. | Open. Nodes reported overload in both periods, which promise 5 exempts, but the fault log cannot show that. |
| A node needs 5 to 12 s to load its data on two cores. | Noted. The fault log first ended a fault when the process began, which gave 72 more reports for a partition that was waiting for that node, as documented. |
| On `f8710d8`, five HTTP and gRPC calls were rejected for overload in or just after two episodes with faults on three or more nodes. Each was answered within 1.6 s. | Open. The checker reports such a rejection since `1807967`. |
| On `f8710d8`, after a power loss of all servers, Go clients on one of four generators went on failing 400 to 1,900 calls a second, with reads that waited 15 s. That lasted 130 s after the cluster was healthy. Their writes, the other generators and the recorders were served promptly. | Contrary to promise 5. A unit test reproduces this behavior, and [that cause is fixed](flood-recovery.md#a-throttle-that-never-ended); the run was not repeated. The recorder cannot find that, because its workers wait for each answer. |

The background load got no wrong answer. On `4af880f` it offered 70,000 operations a second of a capacity of 100,000. It had 3.1 million failures among 59 million
operations, some in every episode, and lost 23,133 leases. With the recorders and the operator, that cluster was evidently near its capacity throughout.

On `f8710d8` it offered 56,000 of 80,000; 100,000 had failures. It lost 15,216 leases, at unrecorded times. These are its failures among 53 million operations, by their
time alone, because `bench` keeps only its first error:

| Period | Failures |
|---|---|
| Two read floods | 880,341 |
| The power loss of all servers, of which the last was back after 16 s | 434,375 |
| The next 130 s, mostly on that one generator | 120,751 |
| Two episodes with faults on nodes of two or more racks | 41,684 |
| One of three periods with a fifth of the CPU time | 12,701 |
| Two episodes with stalled or slow disks, and the isolation of a recorder | 1,590 |
| The other 19 episodes | 0 |
