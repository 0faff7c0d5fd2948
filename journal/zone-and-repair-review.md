# An independent test of zones, repairs and full disks

This covers [zones](zones.md), [the health view](health-view.md), [credits](catch-up-credits.md), [disk space and received snapshots](disk-space-and-copies.md) and [mass expiry](mass-expiry.md).
The tester wrote none of them. No run lost an acknowledged write or gave a client a wrong answer. All faults were in what `status` and `safe-to-stop` told the operator.

## Found and fixed

Each test failed before its fix. They share a cause: the planner learned of quotas and zones, and the explanations of its decisions did not.

| Fault | Test |
|---|---|
| `safe-to-stop --wait --whole-zone` listed the zone once. It said yes although a node had joined the zone meanwhile, and shared a partition with another. | `TestWaitForAZoneChecksANodeThatJoinsItMeanwhile` |
| `copies` was `yes` on the strength of nodes without a zone. It is now `unknown`, as `controller` already was. | `TestCopyOnANodeWithoutAZoneIsNotKnownToSurvive` |
| `memory` summed the free space of all survivors, so one large node gave a `yes`. A quarter of the partitions then stayed on two copies, because that node held them already. | `TestMemoryCheckCountsNoSpaceForASecondCopyOnOneNode` |
| With one node in each zone, `memory` was `no` for a repair that cannot happen at any quota. | `TestZoneOfASingleNodeNeedsNoMemoryForARepair` |
| If no node had space, the remedy for a missing copy stayed "none needed". | `TestStatusPromisesNoRepairThatTheQuotasPrevent` |
| A drain without space waited forever, and `status` listed no problem. | `TestStatusExplainsADrainThatTheQuotasPrevent` |
| Drained nodes that had stopped made their zone count as down, which ends all balancing of copies. | `TestDrainedNodesThatHaveStoppedDoNotMakeTheirZoneDown` |

`memory` still compared sums, [until later](bugs/status-promises-repairs-that-never-come.md). It could say `yes` if the free space is in pieces that are smaller than the partitions. A trial placement for each zone would be exact,
but its cost is partitions times nodes, in each `status` and each scrape.

## On real processes

Up to three clusters at once shared two cores of a busy machine. Each had 600 leases and 300 operations a second, and `epochkv check` found no violation in any history.
Each row is one run, unless it says otherwise. In the rows for four and unequal zones, the load ended early in the outage.

| Case | Result |
|---|---|
| Rolling upgrade from 0.3.0 that adds zones across the racks; one node without a zone; restarts of whole zones; a node in another zone; the drain of a zone's only node | One copy in each zone after each step that allowed it. The longest wait was 246 ms. |
| One node in each zone, two zones, four zones, zones of 4, 2 and 1 nodes | `copies`, `controller` and `safe-to-stop` said no wherever the layout required it. |
| A zone of four is killed, rebuilt and started again | Rebuilt within 49 s. The return restored the initial counts. |
| A zone of three is killed, with room for half of its copies | `memory` was `no` beforehand. 12 of 24 copies were rebuilt, and the return undid that. |
| 8% loss in one zone, and then in another | The first owned nothing after 6 s. The second owned nothing after 5 s, and the first had its half. |
| 10% loss into a zone | Unnoticed for 25 s. It is now a known issue. |
| Two nodes cut from the controller, and then a third killed | `status` counted 3 partitions as degraded for 15 s, which is now a known issue. The failover and the repair worked through peers. |
| Ten invalid zone names | Nodes and controller members exit with status 2, and quote the name. |
| A tmpfs of 600 MB is filled under writes of 1 MiB: on one new node, on all three, and across restarts | No process ended. With all three full, the cluster was healthy 2 s after space returned. |
| 48 writers of 1 MiB values on new nodes, three runs in turn with 0.3.0 | No `log_space` rejection. 77 to 124 of 384 writes were rejected as overloaded, and 172 to 192 with 0.3.0. |
| A receiver of 140 MB near its quota is killed, loses its owner or is split, as soon as it counts a snapshot as installed | The listed records were equal before and after. We could not see whether a fault fell before the end of the load. |
| A repair and a backup while both cores served 128,000 operations a second | The backup took 7 s, and the repair 11 s. The generator shared the cores, and no node counted as overloaded. |
| 400,000 leases expire, and a node is killed meanwhile | All were gone after 9 s, and no live lease ended. |

For a full disk, `status` says that the disk "does not complete writes", and not that it is full. The node's log and the rejections do say so.

## A copy that awaits its records

We suspected that a receiver could vote, seal or serve between freeing its old records and loading the new ones. It does vote and seal, and that is safe: the snapshot's file is complete
and its hash is checked before the old records go, so the copy's durable state is whole. It serves, applies, saves and sends nothing until the load ends. Apart from those checks, the store's
methods for applying, evaluating, hashing and cursors wait for the records themselves, so removing the check before serving caused no wrong answer. A TTL counts from the installation, which is later than the owner's reading.

`TestCopyThatAwaitsItsRecordsLosesNoWrite` holds the load back in the simulator, and injects a kill, a power loss, a split, a handover, a failover, or the loss of the only other copy with a write.
A file that is damaged in that interval stops the node. We only read that path.

## Tests that had been replaced

| Test | Verdict |
|---|---|
| `TestSilentReplicaThatIsCutFromItsSilentOwnerIsReplaced` | Stricter: real node code, and 90 s instead of 6 minutes. |
| `TestStalledReplicaIsReplacedBesideTwoSilentMembers` | Was weaker: it had lost the check that the partition counts as serving. That is restored at 25 s, and is an expected failure at 8 s. |
| `TestRepairsAreSpreadOverAQuarterOfTheDelay` | Not equivalent. The pace is gone by design, and its successors bound the transfers of each node. Nothing seemed to bound the cluster's rate of epoch changes in a repair ([the rounds do](zones.md#repair)), and the evidence that this is harmless is one short run. The full `rack-loss` would show it, and is a known issue. |
| `TestInitialPlacementIsEvenAndDiverse` | Equal: 51 is three pairs with the new weight of a machine. |
| Three expected failures that lost their marks | Stricter. |
| `TestOnlyAFollowerWithABoundedLagIsSteady` | It tested a deleted counter. The repair of a slow learner and `too-slow-learner` cover its two cases. |
| `TestTwoWindowsOfATooSlowFollowerLimitNoWrites` | Its input no longer occurs, since an interval ends at an acknowledgement. Only `too-slow-learner` covers that rule. The new unit tests have exact thresholds. |
| `TestSnapshotOfOneLargePartitionStaysWithinTheReceiversMemory` | The new measure is right, but it ended before the records were loaded. It now includes the load. It uses the node's own count, which omits garbage: the real receiver above peaked at 315 to 356 MB. |
| `TestBackgroundWorkHasATenthOfTheTimeOnlyWhileRequestsQueue` | Justified: an unlimited share was the measured cause of failed calls. |
| The three tests of the reserve | Was weaker: 0.3.0 passed `TestNewOwnerHasNoFurtherReserve` at cluster version 3. That form is back as an expected failure, with a known issue. |
| `TestSteadyExpiriesStarveNoLeaseAndBuildNoBacklog` | Stricter. |

## Not checked

- Peak load, TLS, more than eight nodes, and a repair on nodes that report an overload.
- Slow zones and regions on real processes. The kernel had no `netem`, so loss and cuts came from nftables.
- A link that is lossy for a moment every few seconds. Each time pauses balancing for 5 s, so it may never run.
- The restart of a node that reports through a peer. `status` shows no problem for such a node.
