# Tests that had been relaxed

Most were changed after a failing run. These are their outcomes.

| Test | Earlier form | Outcome |
|---|---|---|
| Client's throttle | No unused capacity | Restored |
| | Renewals count when they succeed | Restored. It counts successes within the period: the first form missed 110 that had started before it. |
| | The owner rejects reads | [Restored](bug-rejected-reads-multiply.md), after 92,744 requests for a limit of 22,000. Its successes have a pause, as a node's do. Without one, the client sends 42 million. |
| Client's first call to a restarted owner | 4 ms and two requests | Expected failure: 11.6 ms |
| Client's resend | 251 ms | Expected failure: 254 ms. With every random delay at 0, it takes 1.35 s. |
| Simulated slow and starved nodes | Default policy | Restored beside the other form. It omits the flood on one key, from which balancing by load rightly moves partitions. |
| Simulated `owner-pause` | 8 s | Restored for half of the slow seeds. In 3 of 150 seeds, 8 s are too short for the set-up, so the others keep 16 s. |
| Simulated `double-change` | A move is requested once | Unchanged. A change may abort, as in 2 of 500 seeds. The repetition has the same 10 s. |
| Random simulator | Unbounded bursts and the smallest window | Restored in a second test, as an expected failure: in 1 of 1,500 seeds, service took 11.4 s. The window alone passed 1,500. |
| | No name for any node | Wrong: a client whose nodes have all been replaced has no address. In the second test, the name leads to new nodes only then. |
| | No restart of stranded nodes | Unchanged: neither side has the other's address. None of 1,500 seeds needed it. |
| `empty-disk` | No time between two outages | Wrong: together they outlast the TTL, and 2 of 3 runs lost leases. The second now begins once every holder has renewed, which must take at most 1 s. |
| Hot keys | Gets | Not restored. Two trials passed, after 65 and 11 s, where puts take 11 s. Replicas share the reads, so the handover probably depends on chance. |
| Pace | Sequential requests after concurrent ones | Restored after each round. They start after 20 ms, the longest that a pace lasts. |
| Unread responses | No cap | Unchanged. Without it, the test reached the limit at which a server must close the connection. |
| Audit, quota | Room within 1 s | Restored. "At once" is not: replicas report their usage afterwards. |
| Audit, episodes | 3 s apart | Restored for every second one. Expiry needs the longer periods. |
| Audit, lists | 10 s for all pages | Restored |
| Audit, streams | No exemption | Narrowed: it ends when the stream delivers a later write. A stream cannot outlive its node. |
| Audit, recovery | A fault ends at the process's start; expiry counts from an episode's end | Unchanged. `run-local` does the first. A TTL counts only serving time, so the second was wrong. |
| Audit, three exemptions | Those of promise 5 | Open: the fault log cannot decide them |
| Watches after a move | They resume | [Fixed](bug-move-ends-a-watch.md) |

With those changes, `run-local DIRECTORY 7m 1` had no violation in 493,537 operations and 19 episodes.

## Set-ups that later fixes invalidated

Only their author has checked these two changes.

- `lagging-survivor` waits for 1 s between the pause and its writes. In 3 of 10 short runs the replica had caught up without a
  snapshot, because owners now stream to a paused node until it is unreachable. Its workload and limits are unchanged.
- The planted bug `replay-consumes-shared-record` survived 2,000 runs once the children of a split shared one replay. `replay-swaps-split-halves`
  replaces it, and `TestReplayLeavesASharedRecordUnchanged` still covers the former fault.
