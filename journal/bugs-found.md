# Bugs found

Each bug that reached a commit, what exposed it, and its fix.

## By the simulator

None of these gave a wrong answer. Rates are those of the run that first showed the bug.

| Bug | Found by | Cause | Fix |
|---|---|---|---|
| A node sent messages to garbage addresses | Every seed. The simulator erases each payload after its delivery. | Envelopes were decoded without copying, and `CloneVT` copies bytes but shares strings. | Decode everything but peer messages with copies. |
| Requests forwarded by a node without copies were never answered | `random`: no progress after healing, in up to 57 of 6,000 seeds | The map holds only nodes that are in a partition, so the owner had no address to answer to. | Messages between nodes that share no partition carry the sender's address. Test: `relay-without-copies`. |
| A deleted copy came back and stayed for ever | `random`, 1 of 6,000: more than three copies at the end | A delayed message recreated the copy, and the order to delete was checked only when the map changed. | Check it every second too. |
| A recovering copy never caught up under load | `power-loss`, 25 of 240 | At the log's memory limit the owner trimmed the entries that had to follow the snapshot in flight, so each snapshot needed another. | Keep that log while it is smaller than the data. The first fix ended with the transfer, too early; it now lasts until the follower is in sync. Test: `slow-catch-up`. |
| A drain failed again and again with "could not fetch the log" | `random`, 1 of 4,800 | The same trimming took the few entries that the new owner lacked. It also hit partitions whose logs were tiny. | Keep the log during an epoch change, and trim only logs above their share. |
| A move was abandoned for lack of progress while its learner was catching up | `random`, 1 of 4,800 | Only snapshot chunks counted as progress, not the entries after them. | Count both. |
| A false report of a state hash mismatch after an accepted loss | `accepted-loss`, 41 of 600 | A copy kept the old owner's hash for an index that the new epoch then rewrote. | Compare only entries of that owner's epoch or earlier. |
| Writes waited 120 ms in a rolling restart | `rolling-restart`, 1 of 1,100 | A replica exited while the other, just restarted, was current but far behind. | A stopping node waits, for up to 5 s, until the others have what it had committed. |
| A handover waited 480 ms in a rolling restart | `rolling-restart`, 1 of 3,600 | Two controller members that had just restarted deposed the leader before its next heartbeat, and their candidate then lost. | A restarted member waits two heartbeats before it campaigns. |
| The controller's leader panicked | `random`, 1 of 100,000 | An operator's move named, as the member to replace, one that a repair had just replaced. The planned owner was then no member. | Forget the missing member at activation, and always plan an owner among the members. |
| A node never found the controller again | `random`, 1 of 100,000 | All three members that it knew had been replaced while it could not register, and a leader announced itself only when elected. | The leader repeats its announcement to silent nodes. |
| A former member deleted its copy before three members were current | `random`, 14 of 100,000, by the invariant on deletions | The controller checked that the replicas were current, but not the owner, whose own disk can be the slowest. | Check the owner too. |
| A bootstrap created two clusters, and neither worked | `random`, 1 of 100,000 | The first member told a peer of the new cluster before that was durable, failed its write, and then created another. | Reveal the cluster only once it is durable. |
| The controller never elected a leader again | `random`, 1 of 100,000 | The leader lost power while promoting a learner. Its recovery took a floor from that learner, under a configuration that had never committed, and no voter could reach it. | Ignore a pending configuration that lies above the floor of the earlier ones. |
| Epoch changes superseded each other for ever | `random`, 1 of 100,000, with a change timeout of 500 ms | A new owner that was sending a snapshot reported its progress only once a second. | Report every 250 ms during a change. |
| A copy that a delayed message created was still never deleted | `random`, 4 of 100,000 | The first fix above read the partition's own record of the map, which a copy created after the last change lacks. | Read the node's map. |
| A new client never tried its live endpoints | `random`, 1 of 100,000 | With every endpoint suspected, two functions each advanced the rotation, which then visited only every second one. | Advance once. |
| A client that forwards everything stayed with a node whose map was outdated | `random`, 1 of 100,000: seed 1799331889066207 at commit 98584bf | The node had been declared lost, and never learned it, because every controller member that it knew had been replaced. The client did rotate, but had suspected all its other endpoints, and sent them nothing that could end a suspicion. | While a call is stalled, query the suspected endpoints. Test: `TestForwardsAllLeavesAnOutdatedNodeForASuspectedOne`. |
| The controller elected no leader after a power loss of all members | `random`, 1 of 100,000 | Two voters were promoting a learner. The leader sent an entry in parallel with its own write, so only the learner kept it. It may have committed, so it was the floor; but the learner had not applied its promotion and could not campaign. | A leader sends a learner only entries that it has made durable. Test: `TestTwoVotersRestartUnaidedDuringAPromotion`. |
| A deposed leader answered administrative calls from its outdated state | `random`, 2 of 100,000 | A call that seemed to be in effect already, or named an unknown node, needed no commit. A drain thus survived its cancellation. | Confirm the leadership with Raft's ReadIndex before each call. Test: `TestDeposedLeaderAnswersNoAdministrativeCall`. |
| The first version of that fix made a member reject a peer's message | `random`, seed 67 of the short set | A leader that had stepped down earlier in the same turn forwarded the ReadIndex request. | Ask Raft for the role, not the last published view. |
| A partition stayed at two copies until a drain was cancelled | The same 2 of 100,000 | A draining node was never a repair's destination. | It is the last candidate, and the drain resumes later. Test: `TestDrainingNodeTakesARepairOnlyAsTheLastCandidate`. |

### Open

| Bug | Cause |
|---|---|
| A node that was declared lost runs on if all controller members that it knew have been replaced | Nobody sends to a removed node. It commits and answers nothing, but hands out old routes until it is stopped. |

**A learner of a saturated partition never caught up** (seed 1799334115081725 at 04313cd, the one failure in 100,000). The window of
unacknowledged entries limited the commits, and the learner had the same window. It kept pace, 30 entries behind, for ever, so a node's
removal never ended. Committed entries now have a larger window. Test: `saturated-move`. A learner whose disk is slower than the
writes needed [a limit on the writes](slow-learner.md).

**A restart after a split could discard an intact copy** (seed 1799335528000000 at bfeb5b4, one in 100,000). Both children replay their
parent's log records. Replay shortened a record that repeated entries for an unfinished snapshot, in place, so the second child saw
entries at the wrong indexes and took its copy for damaged. With another member lost, the partition then refused to serve. The
simulator's report was only "no progress", so a copy that is discarded without a disk fault is now an invariant of its own. Replay now
leaves the record alone. Test: `TestReplayLeavesASharedRecordUnchanged`.

**A client that forwards everything never found one child of a split** (seed 1799338172005556, about one in 60,000). It had learned the other child
from a member, and so dropped the parent's route. Its node held no copy, was sent no map changes, and answered every lookup with the parent. A node
asks the controller only about a route that a request names, and lookups named none. They now name the useless answer.
Test: `TestLookupNamesAnOutdatedParentSoThatTheNodeRefreshesIt`.

**Not a bug in the store:** in seed 1799337955004586 all three controller members were replaced before two nodes had ever reached one. Neither side
had an address of the other. The simulated operator now restarts such a node with the new addresses, as the manual says; a node that has registered gets no such help.

**Not a bug in the store:** seed 1799335528076349 at bfeb5b4 leaves one key undecided within the checker's default budget. The
history is linearizable, and the search now [looks ahead](history-checking.md#what-went-wrong). Test: `TestLateReadRevisesAnEarlyChoiceCheaply`.

## By fault runs on real processes

None of these gave a wrong answer. [real-process-faults.md](real-process-faults.md) has the measurements.

| Bug | Found by | Cause | Fix |
|---|---|---|---|
| Overload got no refusal, cut the throughput to a sixth, and caused failovers | `overload` | The queues' fixed bounds held many seconds of a slow disk's writes. | A window on uncommitted bytes that follows the commit delay. Test: `TestWriteWindowFollowsDiskThroughput`. |
| Requests waited over 10 s although one replica could have forwarded them | `one-way-cut` | The client had suspected that replica during an earlier cut. Only a response ends a suspicion, and it hardly ever sent a suspected node anything. | While a route is stalled, query its suspected replicas. Test: `TestReplicaThatWasSuspectedEarlierForwardsAgain`. |
| Clients flooded slow nodes with route queries | `rack-loss`, while a lock in its proxy delayed all responses | A client sent a query for each waiting route, eight times a second, even to nodes that it thought silent. | One query at a time to a suspected node. Test: `TestSilentClusterGetsFewRouteQueries`. |

## By runs on many machines

[scale.md](scale.md) and [power-loss.md](power-loss.md) have the details.

| Bug | Found by | Fix |
|---|---|---|
| `check` passed a history without a final read | Power loss, with the log's fsync removed | A written key without one fails the check. |
| Clients' connections grew until nodes had no descriptors | Rolling restart of 48 nodes under 40,000 clients | Poll a connected node, and close connections to former owners. |
| Route queries cost the controller its quorum | Loss of a rack under 40,000 clients | No query with a shared map; otherwise one route, at a bounded rate. |
| A new client never found its routes | 4,050 nodes with 16,384 partitions | Hold the lookup, ask all controller members in turn, and retry at the same node. |

## By model checking

| Bug | Cause | Fix |
|---|---|---|
| The controller lost a committed entry if a member lost its disk while three voters became two | The leaving member counted toward commits after its removal | [It takes no part from the proposal on](controller-old-disk-rule.md#changes-of-the-group). Tests: `internal/controller/removal_test.go`. |

## By review

| Bug | Cause | Fix |
|---|---|---|
| After an accepted loss, a watcher of one key kept a lost value, and got no `HISTORY_LOST` | A record at or below the cursor counted as unchanged, but a loss can take a record back to such a version. | The state keeps the version of the last jump, and cursors below it get no such shortcut. Test: `TestWatcherOfAnUnchangedKeyLosesHistoryAtAVersionJump`. |
| An outage counted toward TTLs on a copy that reached an owner without a quorum, and its takeover then expired leases | The copy took a reachable owner for a serving one. | The owner lists the partitions that it cannot serve in each message to a peer. Test: `owner-without-quorum`. |

## A client that could not find the cluster

Two of 100,000 seeds (1799377088042903 and 1799377088049078) stalled after clients had learned to back off in an outage of their own network. Most nodes
that the client knew had been replaced, which looks like such an outage. It dialed one random node every 4 s, and missed its one working endpoint for
10 s. It now dials each in turn, and 100 ms after a refusal. 5,000 seeds had passed. If the departed nodes are silent, each still costs 4 s.
The client cannot tell that from an outage of its own network, after which faster dials, or a preference for the endpoints, would add to the reconnect storm.

## A wait of 11 s on a flapping link

The full form of `one-way-cut` (seed 497531491, and about half of all runs) had waits above 10 s; the short form in CI has too few cuts. A lost attempt was resent
every 2 s whatever the state of the link, and could meet a cut five times in a row. The client now resends when later answers show the loss.
A first fix, made without a trace of a failing run, blamed the doubling of the timeout and changed nothing. [client-retries.md](client-retries.md#lost-attempts) has
the evidence. Tests: `TestSuccessiveCutsDelayNoCallForLong` and `internal/clientcore/resend_test.go`.

## A leader that could not do its job

The [audit](independent-audit.md) of abe0b8b found two cases in which a healthy majority of the controller began no failover until a cut healed. Both were older than that commit.
Our own scenarios had missed them: `one-way-cut` treats the controller as one end of a link, and the random scenario demands service only after all faults end.

| Case | Options | Chosen |
|---|---|---|
| The leader reaches its followers, but not the nodes | Transfer the leadership when many nodes are silent; that misses a cut from only two nodes, and would change the leader at each rack loss. Or let followers relay. | Relaying, after the three timeouts (1.75 s) that a busy leader already gets. Test: `unreachable-leader`. |
| The leader's majority includes a member whose disk has stalled, which still answers heartbeats | Let that member withhold them; a group whose disks are all slow would then have no leader. Or hand over when nothing commits. | The handover. Any working majority includes a follower that the leader reaches, and that one has the uncommitted entries. Test: `leader-without-commits`. |

A third scenario, `faulty-minority`, draws any cuts around a minority, and failed 68 of 5,000 seeds with the first version of the relaying. A node counted timeouts
for the last silent member, so a second silent one reset the count, and the leader's own hints ended the relaying. The count now belongs to the leader,
and a map change that it pushes is no answer. 8,000 seeds pass.

The first handover rule, after 1.5 s without a commit, made slow disks worse. With three of five members at 2 s an fsync, each successor yielded before its first commit, and only 2 of 40 seeds
failed over within 10 s, against 39 without the rule. A review found that. A leader now yields only if it misses a voter, and has 6 s for its first commit.
Only answers to heartbeats count: across a one-way cut, pre-votes made a voter look active (9 of 8,000 seeds).

## A drain that blocked the first placement

In seed 1799389063044548, one of 100,000, a timed-out attempt of `drain` arrived after the `undrain`, before the last node had registered. Drained nodes did not count toward
`bootstrap --nodes`, so no partition was ever placed. They now count, and get no copy. Test: `drain-before-placement`.

That left the kind of fault: each administrative call is idempotent alone, but a late attempt of one undid a later, opposite one. A late move also took a partition back.

| Option | Result |
|---|---|
| Request IDs in the replicated state | Needs a new snapshot format, and a retention time |
| A deadline in each request | Needs clocks that agree |
| The order in which the leader accepts connections | Wrong if the handshake's last packet is the one delayed, or the leader changes and returns |
| A condition on the subject's revision | A drain changes no revision, and the group's members have none |
| A single-use token: the leader's term, and a count of the subject's changes in memory | Built, as `3097814`. The polls of a waiting `node remove` used it up every 100 ms, so `node remove --lost` from 60 ms away timed out after 15 s. |
| Rising tokens that a command keeps, and the highest admitted one for each subject | Chosen. It stores nothing, and costs a command one more round trip. |

A review found that starvation, and a second path: a call that waited inside the leader could run after a later one. Changes of one subject now wait in order.
A third was `controller remove --lost`, which needs no leader and so has no token. It now names the member's ID, which is never reused.
Tests: `late-admin-attempt`, `TestPollsDoNotInvalidateALaterToken` and `TestChangeWaitsForAnEarlierOneOfItsSubject`.

## An old token from the Kubernetes lock

`kubernetes.Lock` took a change of the record's `LeaderTransitions` as the start of a term. Deleting the key, the usual way to force an election, restarts that count.
The code allowed for a candidate that recreates the key, but not for one that takes over from the recreator. With client-go's elector, the audit saw the tokens 2, 5, 9 and 5,
so resources would have refused the real leader. A term now also ends when the candidate reads or writes a record without its name.
Test: `TestEachTermHasAHigherTokenAlthoughTransitionsRepeat`.

## Three failures of the tests of limits

They followed the limit on TCP segments, which was the first suspect, and caused none of them.

`TestUnreadResponsesRejectRequestsUntilTheyAreRead` sent requests until the server noticed their backlog: 55 to 187 on a busy machine. It then doubled each one's response, so more than 128
could pass 64 MiB, where the server rightly closes the connection. Three of 171 runs failed, with 161 to 172 requests. With a fixed 96, none of 379 did.

Under the race detector, the owner in `TestFloodDoesNotCostAnotherTenantItsLeases` was silent for over 500 ms and was failed over. We blamed a lack of processor time, and made CI
run the package alone. A review doubted that, and the test then stalled on an idle machine too. Faster growth of the reply buffer, the second guess, changed nothing.
An execution trace showed the cause: another goroutine copied a client's unread responses to a larger buffer, in one `memmove` that cannot be preempted. The collector could not
finish marking, and the node's turn waited in a mark assist. The copy now yields after each MiB. The longest turn fell from 963 ms in 4 runs to 146 ms in 12.
Before that change and without the race detector, it was 112 ms, and floods of 1 MiB reads on 64 connections delayed another tenant's write by up to 1.5 s; we did not repeat those.

On two cores, the same test got a failed connection instead of a 503. The server sent its refusal right after the TLS handshake, and Go's client discards a response that precedes
its request. We first made the test read the raw connection, which a review rejected as weaker. The server now waits up to 2 s for a byte. Test: `TestRejectionDoesNotPrecedeTheRequest`.

## A review of the fixes after 0.1.0

| Fault | Why the checks missed it | Test |
|---|---|---|
| After a suspend, a lease's context could stay live until its next timer. The drift monitor notifies once, and the client then read a clock sample up to 5 ms old. | The suspend tests fail only if the monitor wakes within those 5 ms, as it did in one run during this review. | `TestSuspendRightAfterClockSampleCancelsLeaseContext` |
| `Lease.Deadline` could be up to 1 ms late. | The clock's tests allowed 1 ms in both directions. The audit saw 17 µs. | `TestConvertedTimeIsNeverLate` |
| At a quota, [a repeated renewal overwrote a newer value](renewals-at-the-quota.md#an-old-value-came-back). | It was documented, and the test repeated only the last four. | `TestRepeatedRenewalAtQuotaKeepsTheNewerValue` |
| A false token was no lost lease behind another false condition, or through `Resolve`. The client inferred the loss from the request; the owner now reports it. | Each test had one false condition. | `TestFalseTokenAfterAnotherFalseConditionEndsTheLease` |
| A backup without leases gave no lease delay, although short-lived locks are usually free during a backup. | It was documented. | `TestBackupWithoutLeasesDelaysGrantsByTheDefaultTTL` |
| One outdated name stopped a node for good if it was the only one in `--controllers`. | The test had three addresses. | `TestSoleForeignControllerAddressAllowsARestart` |

Some checks had become weaker than the new behaviour requires. The audit excused any `LEASE_LOST` of a call with an idempotency key; it now requires
the first outcome's version, and an acquisition without an earlier answer must have outlasted its TTL. The upgrade test ignored two rules even at cluster version 2.
The rule `lock-order` stays weaker by necessity: after 4 s, a grant that nobody saw can have expired.

The audit's lock tests took 200 ms without output as an exit, and now read the end of a FIFO. Its quota test tried one write after exactly one second,
which is also the period of the reports, and now tries for two.

One regression remains: [a controller member waits for its witness](absent-member.md#controller-members) even after the absent voter has returned.

## A review of subscriptions, retries and fences

Both faults were found by reading, and then reproduced. Neither was in a release.

| Fault | Why the checks missed it | Test |
|---|---|---|
| The retry budget had one queue, with renewals first by deadline. Renewals that an unavailable partition kept rejecting took every token. After a single rejection, a read or a renewal for a healthy partition waited 13.2 s, until they had timed out. | Each test of the budget had one partition. | `TestRejectingPartitionsDoNotStarveTheRetriesOfAnother` |
| A page of fences began among the hidden records of the name that had ended the last. With more than a page's scan of them, from keyed renewals at a quota, the list repeated that page. | The model test has only a few hidden records for each name. | `TestListOfFencesPassesALeaseWithManyHiddenRecords` |

Each route now has its own queue. One that has had an outcome since its last retry goes first, and the others take turns, with four times the share for renewals.
Strict priority for renewals would still starve the `PROBE` for which a renewal waits. Counting each route's useless retries would let a new outage starve a partition
that has recovered from a long one. A route that rejects twice in a row still waits for a round of all rejecting routes.

The redesign of the client had relaxed four limits that the final code meets, and they are restored: the queries and the dials after an outage, and the unused capacity
and the longest wait under an overload of renewals. It had deleted `TestLateAnswerLengthensOnlyOneTimeout`, which is back with probes. The new overload test ignored a lease
that was never renewed at all, and the overload scenarios on real processes did not compare the copies' hashes. Three limits stay relaxed, as costs of the design:
the wait after the reset of an idle connection (22 ms instead of 4), the wait for a resend (261 ms instead of 251; it had become 500), and 1% of unused capacity in a flood of reads.

The simulator's new `fences` passed 600 seeds, and fails at once if a fence never rises. Its first version reported violations of linearizability, because its sessions
had no recorder and the fault injector used them for ordinary writes. Reading found no fault in subscriptions, and three of their scenarios passed 250 new seeds each.

Two changes of the previous review had broken checks. A sole foreign controller address now gives exit status 1, and the audit still expected 6; it now tests one address and two.
And the history counted a `LEASE_LOST` with a version as applied only if the request had an idempotency key, which the fault runs' gateway callers kept outside the request.
A full `one-way-cut` therefore reported an acquisition that no linearization explained. This review had read that change too, and had missed its effect.

These remain:

- `packet-flood` fails in the simulator, with lost leases in one of two seeds, and the default run skips it.
- `cpu-starvation` divides attempts by all offered calls, so calls that the client sheds can hide retries of the others.
- `import` cannot tell the output of `etcdctl get --keys-only` from keys with empty values.
