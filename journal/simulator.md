# The simulator

## Problem

The dangerous bugs of this store need several faults in a row, each within milliseconds of a protocol step. Tests on real processes
reach a few such sequences a minute and cannot replay them. `docs/internals/simulator.md` describes what we built; `bugs-found.md` lists what it found.

## Decisions

**The boundary is `host.Host` and `vfs.FS`, and nothing is modelled twice.** The simulator runs the real log, snapshots, recovery, Raft and
client core. A model of the disk at the level of "durable up to offset n" would be faster, but would skip the code that parses a torn log. We
expected the real log to dominate the cost. With 64-byte sectors and 512-byte segments the profile is flat instead, and a seed costs about
45 ms for about 7 simulated seconds and 540 operations.

**Raft's randomness needed no special treatment.** We planned to seed `crypto/rand` for each run, which allows one run in a process. The
controller replaces the library's election timers, so a test that runs each seed twice and compares a hash of all messages passes without that.
Large runs still use one process for each core, which keeps the garbage collectors apart.

**Payloads are erased after delivery.** The host's contract says that a payload is valid only during the call. Enforcing it found the first bug on the first seed.

**Each seed enables few faults, and draws tiny sizes.** With all faults at once a cluster is mostly down, and a cluster that is down is never wrong.

## Passing seeds proved little

The first version passed 5,999 of 6,000 seeds, so we broke the product on purpose, one line at a time, and counted the failures in up to 600 seeds.
A run stopped at 20 failures.

| Broken rule | Independent faults | With quorum swaps | With message checks too |
|---|---|---|---|
| Commit on the owner's disk alone | 20 of 224 | 20 of 106 | 20 of 20 |
| Seal with one reply | 20 of 243 | 20 of 172 | not run |
| Seal counts recovering copies | 6 of 600 | 20 of 450 | not run |
| Trust the disk without a marker | 6 of 600 | 20 of 450 | not run |
| Ignore the marker's offset | 0 of 600 | 16 of 600 | not run |
| Commit counts a recovering copy | 0 | 0 | 20 of 275 |
| A recovering copy confirms reads | 0 | 0 | 20 of 43 |
| Resume an epoch after a restart | 0 | 0 | 20 of 46 |
| Activate without the new member | 0 | 0 | 20 of 52 |
| Do not restore promises at a start | 0 | 0 | 0 |

Independent faults rarely form the one sequence that most rules exist for: two members go on without the third, one of the two loses its data, and
the other disappears. A *quorum swap* draws that sequence directly. (The same step also made long faults more frequent, so the second column is not the swap's gain alone.)

Some rules are backed up by others, so that breaking one gives a wrong answer only after yet more faults. For those, the simulator checks the rule on every message.
Such a check restates the design and cannot show that the design is right; the history check and the Spin models do that.
Restoring promises stayed uncovered by random runs: the node also promises the active epoch when it reads the map, which leaves a very small window.

Directed scenarios needed the same test. `owner-pause` at first did not notice a missing read confirmation. The resumed owner read the seal before the stale requests,
or held them behind its uncommitted writes. It now often wakes up cut off, and is asked for a key that has no pending write.

## Failures that were the simulator's

| Symptom | Cause | Change |
|---|---|---|
| No progress after healing | The network still reordered, and relays drop out-of-order messages by design | A healed network uses streams |
| No progress after healing | Hundreds of queued calls, against a queue of 12 requests or a window of one entry | Bursts stop at a backlog of 96. `overload` covers the rest. |
| A client never recovered | Every node that it knew had been replaced | Clients also get a name that resolves to any node |
| A read that no write explained | The write was still in flight at the check | Close all clients first |
| A gap in a watch | A recorded watch shared state with its successor | Record a copy |
| A drain never ended | A window of one entry, with slow disks, was slower than the load | Such runs get a larger window |
| A list had a key that was absent before and after | Two delayed writes created and deleted it in between | Leave such keys to the history check |
| An undecided history | Unknown writes with idempotency keys were never resolved | The workload repeats them, as users must |

We were tempted to file the endless catch-ups under this heading too, since they needed a log memory limit of a few bytes. They were real: at any limit, a
transfer that outlasts the retained log restarts for ever.

## Independent review of the changed tests

A model that wrote neither the code nor the tests reviewed every committed change to `internal/testing/sim`, `internal/harness/faulttest` and `internal/harness/history`
up to commit 9c108b6. It asked whether the old test was wrong, and whether the new one is as strict. It could not see changes made before a file's first commit.

| Change | Was the test wrong? | Verdict |
|---|---|---|
| The operator repeats the end of every drain | No. It hid two bugs of the controller. | **Reverted**, and both bugs fixed. |
| A stale owner may answer `OVERLOADED`, in both harnesses | Yes, for writes: a full window refuses them and applies nothing. | **Too wide.** A refusal precedes the evaluation, so a refused read would test nothing. Now only writes may get it, and in the simulator only behind uncommitted ones. `idle-owner` thus again requires that a failed condition is evaluated and withheld. |
| `former-member` no longer erases that member's disk in half of its seeds | No | **Restored** as `erased-former-member`. |
| The final list may differ from reads that changed, or show a key that is absent before and after | Yes: a delayed write may apply at any time. | As strict. The history check takes each listed record as a read, and an omitted key still fails. |
| A healed network uses streams; a dead machine's connections time out | Yes: production uses TCP, and "healed" still reordered. | As strict. Safety is still checked under reordering. |
| Bursts stop at a backlog of 96; fast loads get a window of at least 128 bytes | Yes: the load exceeded the drawn capacity, for which 10 s are not promised. | Accepted. `overload` and `owner-pause` keep deep backlogs, and slower loads keep the tiny windows. |
| Clients get a name that resolves to any node | Yes, for a client whose endpoints have all been replaced. | Accepted. It is laxer for ordinary clients, which could otherwise have had to use the nodes that they learned from routes. |
| Clients are closed before the check; a watch is recorded as a copy | Yes: the history was incomplete, or aliased. | As strict |
| Unknown idempotent writes are repeated | Yes: that is their documented use. | Stricter, since the history is then held to the outcome. |
| The search budget is 200 million without progress, not 500 million in all | Yes: it limited the length of a history. | As strict. An undecided key still fails. |
| A revocation may fail its condition on a record that is no lease | Yes: that is the store's answer. | The same commit tightened tokens and versions. |
| A leaving member may exit or fail to start; a restart after healing takes one tick | Yes: removal ends a process. | Accepted |
| `bad-disk` on real processes flips bytes in a file's first half | Yes: it could miss all data. | Accepted. The simulator flips bits anywhere. |
| `owner-pause`, `controller-disk` and `lost-reply` gained steps | They missed planted bugs. | Stricter |

One limit was there from the start: `overload` on real processes did not bound a light client's wait during the overload. [It now does](overload-fairness.md).

A second such review covered three later changes, and tried each unit test against mutations of the code.

| Change | Was the test wrong? | Verdict |
|---|---|---|
| `TestUnreadResponsesRejectRequestsUntilTheyAreRead` asks for large responses while it waits for a refusal | Yes: its own reads could drain the backlog first. | As strict. It fails if no request is refused, and if the refusals never end. |
| `TestBufferShrinksAfterLargeFrame` reads `10*shrinkAfterReads` frames, not 100 | No. The constant had risen from 8 to 256, to save allocations. | **Weaker.** Its bound followed the constant, so it passed with a value of a million. It now has fixed bounds: 256 KiB after one small frame, and 1 KiB after 2,100. |
| The watch benchmark touches its table and collects garbage before the first change, and gives each watcher a context | Yes: it timed its own set-up, and a lock that separate clients would not share. | As strict: the same interval, all samples, and the same check of each value. Its gain is not the store's, and figures from before it are not comparable. |

## What it cannot show

Inputs take no simulated time, so it says nothing about overload of the processor. Outcome eviction takes 20 s and so is almost absent from
random runs; `lost-reply` forces it. Two live processes with one node ID, quotas and automatic splits are not simulated.

## Directed scenarios on many seeds

The tests run four seeds of each directed scenario. With hundreds, two could not always set up their fault. Neither was a bug in the store.

| Scenario | Failures | Cause | Change |
|---|---|---|---|
| `double-change` | 15 of 2,000, such as seed 21 | The move was requested before the controller missed the isolated member. It would have replaced a working one, and was rightly abandoned. | An abandoned move is requested again, within the same 10 s. |
| `owner-pause` | Seed 149 of 150 | The seed drew a window of one entry and slow disks: 160 commits/s. The burst's 1,056 writes outlasted the pause. | Such slow seeds pause for 16 s. |

Our first changes, a delay before every such move and a larger window, were looser: a review showed that they removed the hardest cases.
Seed 149 had passed at 5d39168, where the scenario's own write happened to queue earlier in the burst. Its longest wait was 8.7 s then, and is 8.6 s.
