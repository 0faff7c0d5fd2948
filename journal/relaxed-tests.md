# Tests that had been relaxed

Most were changed after a failing run. These are their outcomes.

| Test | Earlier form | Outcome |
|---|---|---|
| `cpu-starvation`, `renewal-overload`, the three read floods, `node-return` | Part of `--scenario all`, and so of CI | Restored, as expected failures |
| Short `cpu-starvation` | A TTL of 8 s | Restored. It [loses leases](bugs/cpu-starvation-ends-leases.md), as an expected failure. |
| `reconnect-storm-fleet` | p99 within twice its earlier value; a limit on the generator's lag | Both restored. The full form is [an expected failure](bugs/new-connections-delay-renewals.md). |
| Overload scenarios | Only a low goodput shows an overload | Restored. The full `renewal-overload` failed that check, and [now has a higher load](bugs/cpu-starvation-ends-leases.md). |
| | A warm-up of 1 s | Restored for the checked jobs. The trials of capacity keep the longer one: the set-up would lower the capacity, and so every load. |
| Client's throttle | No unused capacity | Restored |
| | Renewals count when they succeed | Restored. It counts successes within the period: the first form missed 110 that had started before it. |
| | The owner rejects reads | [Restored](bugs/rejected-reads-multiply.md), after 92,744 requests for a limit of 22,000. Its successes have a pause, as a node's do. Without one, the client sends 42 million. |
| Client's first call to a restarted owner | 4 ms and two requests | [Expected failure](bugs/first-call-to-a-restarted-owner-is-late.md): 11.6 ms |
| Client's resend | 251 ms | Expected failure: 254 ms. With every random delay at 0, it takes 1.35 s. |
| Simulated slow and starved nodes | Default policy | Restored beside the other form. It omits the flood on one key, from which balancing by load rightly moves partitions. |
| Simulated `owner-pause` | 8 s | Restored for half of the slow seeds. In 3 of 150 seeds, 8 s are too short for the set-up, so the others keep 16 s. |
| Simulated `double-change` | A move is requested once | Unchanged. A change may abort, as in 2 of 500 seeds. The repetition has the same 10 s. |
| Random simulator | Unbounded bursts and the smallest window | Restored in a second test, as an expected failure: in 1 of 1,500 seeds, service took 11.4 s. The window alone passed 1,500. |
| | No name for any node | Wrong: a client whose nodes have all been replaced has no address. In the second test, the name leads to new nodes only then. |
| | No restart of stranded nodes | Unchanged: neither side has the other's address. None of 1,500 seeds needed it. |
| `empty-disk` | No time between two outages | Wrong: together they outlast the TTL, and 2 of 3 runs lost leases. The second now begins once every holder has renewed, which must take at most 1 s. [That limit](bugs/client-notices-a-returned-owner-late.md) is an expected failure. |
| Hot keys | Gets | Not restored. Two trials passed, after 65 and 11 s, where puts take 11 s. Replicas share the reads, so the handover probably depends on chance. |
| Pace | Sequential requests after concurrent ones | Restored after each round. They start after 20 ms, the longest that a pace lasts. |
| Unread responses | No cap | Unchanged. Without it, the test reached the limit at which a server must close the connection. |
| Audit, quota | Room within 1 s | Restored. "At once" is not: replicas report their usage afterwards. |
| Audit, episodes | 3 s apart | Restored for every second one. Expiry needs the longer periods. |
| Audit, lists | 10 s for all pages | Restored |
| Audit, streams | No exemption | Narrowed: it ends when the stream delivers a later write. A stream cannot outlive its node. |
| Audit, recovery | A fault ends at the process's start; expiry counts from an episode's end | Unchanged. `run-local` does the first. A TTL counts only serving time, so the second was wrong. |
| Audit, three exemptions | Those of promise 5 | Open: the fault log cannot decide them |
| Watches after a move | They resume | [Fixed](bugs/move-ends-a-watch.md) |

With those changes, `run-local DIRECTORY 7m 1` had no violation in 493,537 operations and 19 episodes.

## Promises that had been narrowed

| Exception in the manual | Outcome |
|---|---|
| A controller member returns to an old disk with its old marker | [Fixed](bugs/controller-returns-to-old-marker.md), except for a backup of both |
| No leader if the leader's disk loses data in a promotion | [Fixed](bugs/no-leader-after-a-promotion.md) |
| No leader if a stopped member's witness fails | [Open](bugs/controller-waits-for-failed-witness.md): no rule is safe |
| No bound on a failover if a survivor needs a snapshot | It [now ends](bugs/new-owner-cannot-fetch-a-snapshot.md) whichever survivor reaches the controller. The 10 s are an expected failure. |
| A lack of CPU time can end leases | [Partly fixed](bugs/cpu-starvation-ends-leases.md) |
| So can a flood under a packet limit; new connections wait for seconds in a flood | [Open](bugs/late-recovery-from-floods-and-faults.md), as expected failures |
| In an overload, a renewal is unknown before its timeout | [Fixed](bugs/renewal-unknown-before-timeout.md), and the exception is removed |
| A move can end a watch | [Fixed](bugs/move-ends-a-watch.md) from cluster version 3 on, and the exception is removed |

## Tests that later fixes changed

A model that wrote none of these changes checked them, mostly by planting the fault that the test is for.

| Test | Change | Outcome |
|---|---|---|
| `node-return` | A share of the load counts too | Right: [the count was unreachable](bugs/returned-node-lacks-its-share.md) |
| | Its timeout was a known symptom | Restored as a violation. No run had shown that symptom. |
| Full `rack-loss` | A failover over 10 s is a known symptom | Accepted: the limit is the same, and the short form enforces it |
| `lagging-survivor` | 1 s between the pause and the writes | Right: entries in flight had made the snapshot needless. Workload and limits are the original ones. |
| Planted `marker-skips-witness` | It skipped a marker's confirmation too | Narrowed to the witness, and still found |
| Planted `replay-consumes-shared-record` | `replay-swaps-split-halves` replaces it | Right: children share one replay. `TestReplayLeavesASharedRecordUnchanged` fails with the former fault. |
| Kubernetes | Set-ups skip the placeholder | As strict, with five planted faults. An ignored result of `Create` is checked again. |
| Flipped bit in memory | It expects a panic | As strict. It now covers transactions and snapshot lists too. |
| Stalled prefix watches | Equally many keys in each partition | Right: the others exceeded a partition's history |
| List snapshots | The node drops them, and not the quota | As strict, together with `TestBackupSnapshotTakesNoQuotaAndIsBounded` |
| Filtered list | A holder filter | It detects a doubled bound |
| Seed 2732 | Its cuts are replayed | Stricter: the seed no longer showed the bug |
| Unique epochs | An epoch may lose its owner's incarnation | Right, but the epoch could also regain it unnoticed. That is an error again. |
| Full `renewal-overload` | Its load follows the highest goodput | As strict: the load is never lower |
| Failed sends | A send fails before the socket is read | As strict |
| Epochs under large batches | Each epoch is matched to its reason | Stricter |
| Burst of large gRPC reads | A closed connection is a known symptom | Weaker, and valid only as [an open bug's](bugs/large-reads-close-their-connection.md) expected failure |
| Idle node's stalled disk | The test sends a probe | Less strict. The case without a probe is an expected failure again. |
| Cursor at shutdown | It no longer resumed a watch | Less strict, and restored |
| Kubernetes terms | A manual clock replaces a duration of 0 | As strict |
| Kubernetes takeovers | The clock advances 1 s more | Right: the early conflicts are still checked |
| `bench` in several processes | It measures for 5 s instead of 1 s | Slightly weaker, after [a failure whose cause is unconfirmed](bugs/bench-test-measures-no-answer.md). Accepted: it injects no fault. |
| Log extension, replay's budget, backup beside writes, unrestricted load, newer format, slow reader | | As strict, or stricter |

Thirteen fixes had tests that nobody had seen fail. Each was undone, part by part, and a test failed. The trimming of idle history had no test, and
now has one. Three parts can be undone alone without a failure: either half of the [refresh of routes](bugs/forwarding-follows-a-failover-slowly.md),
since the other suffices, and the size that a [fetch reply](bugs/fetches-saturate-the-link.md) reserves in its message, since their window is below the frame limit.

## Pings and push streams

A model that wrote neither change compared each changed test with its earlier form. It ran the earlier forms of the first five on the new code, and read the others.

| Test | Change | Outcome |
|---|---|---|
| `TestReconnectingClientAddressesItsOwners` | It counts only the dials of the last 3 s | Weaker: 6 nodes for a limit of 4. The earlier count is `TestIsolatedClientDialsFewNodesThatOwnNoKey`, an expected failure. Slower dials would not find a survivor within 10 s. The same surplus [ended leases](breaking-the-new-mechanisms.md#single-connections-after-a-cut) of single connections. |
| `TestSingleConnectionIsServedByNodesThatAreAllSlow` | The 3 s delay calls, and not the path | Weaker: the earlier form has 3 and 5 dials for a limit of 1, though no call fails. It is `TestSingleConnectionKeepsItsEndpointOnAPathThatBecomesSlow`, an expected failure. |
| `TestRestartOfIdleOwnerCostsOneQueryAndOneDial` | Deleted, although it still failed | Restored as an expected failure: 13 ms and 4 requests |
| `TestPartitionsWithoutAQuorumDelayNoCallToAnotherOfTheirOwner` | The mock redirects after 4 s | Needless: the earlier form passes. It now has both. |
| `TestLateAnswerLengthensOnlyOneTimeout` | The client idles for 2 s after the late answer | Weaker, because the idle time ends the longer timeout. It measures the second lost attempt again, without that time, and passes. |
| Simulated `idle-watchers` | 14 responses from a node instead of 8 | Accepted: the period of progress is now 2 s, which the manual promises, and it counts more kinds of response. But the limit followed the product's constant, so a shorter period would have passed. It is now fixed. The real scenario has 0.29 responses a second for each client and node, for its unchanged limit of 1. |
| Two tests of a redialed owner's greeting | One test, of the ping's answer | As strict: it also requires the put, and allows no query |
| `TestLateRedirectOfARelayIsNoSignOfLoad`, and one line on `IsLatencyLow` | Deleted | Right: they read a state that no longer exists |
| `TestOnlyFormerOwnersAndContactsAreUnused` | Connections stay for 10 s | A change of design. It still requires that the same two are closed. |
| Route notices in the client and the node; slow handshakes; `TestNodeThatOwesAResponseIsNotUnused` | Renamed, or another mock | As strict |
| `TestRenewalThatHasWaitedForItsOwnerNeedsNoProbe` | It ignores probes of relays | As strict for its subject: a probe for a seen version always has a timeout |
| Two tests of the throttle | Another mock | The throttle has since been deleted with them |
| `TestPeakFleetColdStart` | Its expected failure is intermittent | No limit changed |
| Repeated polls, subscriptions and pins, in the client, `kv` and `validation` | Tests of streams | As strict, or stricter: reordering, a lost update, splits, denial, scopes and budgets keep their checks |
| Two tests of a redirect after a missed response | Deleted | Right: a poll has one response, and `TestLostUpdateLeavesNoGap` covers streams |
| `TestPollsForALargeEventExtendItsPinUpToALimit` | Deleted | A narrower promise, and accepted: 30 s for every event replace 5 s, or 60 s for a large one that was being fetched |
| `TestSnapshotHasEveryEventThatItsSourceKeeps` | Retention is off | As strict as before. But the guide promised 30 s of history without this exception, and a recorded watch met it. The guide now names it. |
| `overflowHistory`, `TestBackupIsAtomicBesideWritesThatOutrunTheHistory`, `TestPeriodicBurstsReuseBlocks` | More writes, no retention, or a warm-up | Right: the earlier set-ups no longer reach the state under test |
| Simulated `watch-beside-outage` | The product's size of the history | Right: the scaled size was new, and the scenario had run with the product's grace period |

## The scheduler and tickets

A model that wrote neither change read the authors' lists of changed tests. It compared only the first test with its earlier source, and ran no earlier form.

| Test | Change | Outcome |
|---|---|---|
| `TestOverloadByRenewalsLosesNoLease` | The longest renewal may take half of the TTL, not 2 s | Weaker in that figure, which came from the deleted rule that failed a waiting renewal early. The check that no lease expires is unchanged, and runs twice as long. Its author has since added a limit of 5.1 s during the overload: a third of the calls can end only when the next one replaces them. |
| `TestPartitionsWithoutAQuorumDelayNoCallToAnotherOfTheirOwner` | Its window is left over from an overload that has ended | Weaker at first: with a lasting window of 4 and 15 of 16 partitions stalled, its author saw a wait of 3.9 s for a limit of 3 s. An overloaded node now redirects such requests at once. A later check accepted that: the case has the same limit, and `TestOverloadedNodeHoldsNoReadForAPartitionWithoutAQuorum` shows that the real node does what the mock does. |
| Tests of pauses, shedding, connection priority, and datagram sessions within a connection | Deleted with those mechanisms | Right, as far as the lists show: each behavior that remains has a named successor. |
| `TestQueuedDatagramRequestsAreBoundedAcrossTimeouts` | Deleted | `TestStalledServerRejectsRequestsInPacketsBeyondTheBoundOfItsQueue` has since replaced it, and fails without the queue's bound. That bound is 32 MiB for each class and event loop, and no longer two packets of a session. |

## The last changes before 0.4.0

A model that wrote none of them compared each changed test with its form at `5e3b1cbf`. It ran earlier forms only where the table has a measurement.

| Test | Change | Outcome |
|---|---|---|
| `TestFloodDoesNotCostAnotherTenantItsLeases` | Skipped with `-short`, and so under the race detector | Accepted: the ordinary run has it unchanged. Under the race detector it had failed in all 20 runs, also on `5e3b1cbf`. Nodes that slow are [a known issue](../docs/known-issues.md#renewals-do-not-always-come-first-in-an-overload). |
| Short `cpu-starvation` and `read-flood` | Marked again, after failures at a load average of 130 to 150 | Weaker, and valid only with that known issue, which names both |
| `TestOverloadByRenewalsLosesNoLease` | A limit of 5.1 s instead of 2 s | Accepted. The owner can serve two thirds of the renewals, so the others can end within 2 s only by failing. |
| Model's case "first of equals to overload" | Deleted | A change of design: such a node now hands over a share. But nothing checked that it is not treated as slow, or emptied, in the earlier 60 s. `TestFirstOfEqualNodesToOverloadIsNotSlow` does. |
| Model's overloaded zone | No sustained delay | Weaker. `TestBadLinksOfAnOverloadedZoneCauseNoFurtherHandover` has the earlier input, and requires the same owners as without bad links. |
| `TestBlockedClientDialsOneNodeAtATime` | Deleted | Right: it bounded concurrent handshakes. A blocked client now makes at most one, which `TestBlockedPacketsMoveToTCPAndBack` requires. |
| Two tests of blocked UDP | They count joins | Stricter: handshakes and joins have separate exact counts. The test on real processes requires a join instead of a resumption. |
| Forged keys; removal of an authority | Rewritten; times follow the product's delays | Stricter: 24 cases instead of 2, and no mark |
| `TestServerWithTLSDiscardsAForgedHeartbeat` | It counts discarded packets | It has more forgeries, but no longer checked what the process receives. Restored. |
| Order of the run queue; pooled loops | Replaced | As strict: exclusion and order keep their checks, and the pool has more loops |
| Starvation of a class of connections | Stages and tenants | As strict: the limit of 20 turns is the earlier one |
| The shedder's tests | Deleted, with wider ranges for the pause in `TestLateCallsCarryThePushback` | As strict together with `TestPauseGrowsWithTheOverloadOnlyOnProbation` and `TestFloodMakesOnlyItsOwnStageAndTenantLate`, which have a simulated clock |
| `TestGRPCBuffersAreCountedAndAborted` | It opens all streams first | As strict: the bytes and the expected end of the connection are the same |
| `TestRelayedRequestBeyondTheMainWindowNeedsNoBulkLink` | A reactor test replaces it | Right: the fix is below the node's mock, and the size is the same |
| Backups and their snapshots | New set-ups, on a node instead of a store | As strict, or stricter: they read all pages. The bound follows the disk quota, where the snapshots now are. |
| `TestDeletesWithIdempotencyKeysMakeRoomBeyondTheExemptBytes` | Unmarked, because a threshold moved | Accepted: results still fill their budget, and no longer displace deletes. Beyond 600,000 deletes there is [a documented limit](outcome-budget.md#what-remains). |
| Retry of a large transaction | Unmarked, because a threshold moved | Weaker: it was no longer above the limit. `TestRetryOfALargeTransactionIsUnknownOnlyAboveTheNodeLimit` has both sides, and requires that nothing applies twice. |
| Python: `test_renewal_waits_for_pushback` | Deleted | **It hid a regression.** A renewal that was told to wait 500 ms was repeated after 55 ms. Java did the same. Both are fixed, and the conformance case `overload` checks it. |
| Python: attempts past isolated endpoints | The bound was removed | **It hid a regression.** With `endpoints_only`, a call tries all 8, and takes 20.5 s if they hold it; a lease of 12 s then ends. Restored as an expected failure. |
| Python: shared renewal times | Only for equal TTLs, and 4 times instead of 2 | Accepted: they formed batches, which no longer exist |
| Python: back-off of a watch | A pause of 0.3 s within 16 attempts instead of 6 | Slightly weaker, and accepted: it came after 9, and the budget of all retries is stricter |
| Python: position of a waiter on a slow node | Deleted | Accepted: the position no longer depends on a node, and its successor checks it after lost responses |
| Python: other tests of gRPC's mechanisms, permits and forks | Deleted, or on a native proxy | As strict, or stricter. The longer timeouts are those of calls that must fail, or keep their ratio to the delay. |
| Conformance case `lost-reply` | Two more defects | Stricter |
| Audit | It waits 22 s for an exit instead of 18 | Right: a node may take 19 s, and the wait checks no promise |
| `TestNodeKeepsFilesThatItHasNotCreated` | It waits for a background removal | Stricter: the kept files are checked after that removal |
| `TestSessionThatSurvivesAnAcceptedLossIsNeverRenewed` | `TestLeaseDelayOfAnAcceptedLossWaitsForItsStart` replaces it | It had lost the checks that a plain lease and a new session can be renewed after the lease delay. Restored. |
| Three tests of an accepted loss on real processes | They follow `session revoke-all` | As strict, or stricter: each still requires that the session ends before its lease has another holder |
| Tests of the command line; Python's ports | A checked set-up, a changed signature, a narrower range | As strict |
| `TestConcurrentListsOfManyPartitionsSucceed` | Skipped with `-short` | Accepted: the ordinary run has it unchanged. Its concurrency is no longer under the race detector. |
| Simulations of a busy cluster | Skipped below 4 cores, unless `-seeds` is set | Accepted: CI runs them unchanged. On two cores, `go test ./...` now checks less. |
| Tests of the lease delay on real processes | An unanswered acquisition is repeated | As strict: a grant still fails the test, and the rejection's text is still required |
| | A failed `session revoke-all` may have any message | Slightly weaker: no test now requires that it names the unavailable partition. Its exit status and the lasting suspension are checked. |
| Audit's `TestMisconfiguredNodeHasItsExitStatus` | The node listens on another port | Right: at its own address it can rightly rejoin its cluster. The assertions are the same. |
| Two tests of `lock`'s descendants | A zombie counts as ended | Right: it runs no code, and the check has the same moment |
| Fixtures of stored formats | Format 4 is added | Stricter: the earlier fixtures and their checks are unchanged |
| `TestAdditionsWithOldCursorsAreLimitedForEachCallerAndForTheNode` | This check's own fix overwrote its file | A mistake, which the list of changed files showed two minutes later. Restored unchanged. |
