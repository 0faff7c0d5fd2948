# What became of the wrong answers of 0.3.0

Release 0.3.0 listed 18 wrong answers, with 22 expected failures. Its manual had four unsafe caveats, and there were four suspicions.
A model that wrote none of the fixes, except [the comparison of a restarted copy](diverged-successor.md#a-copy-that-has-diverged-on-its-disk), checked them on `cf928088`.
Each test and each run below ran once, on a busy machine. It planted no faults to see these tests fail.

## The 22 tests

| Tests | Count | Result |
|---|---|---|
| They have their names | 11 | They pass. `TestOverlappingRestoreOfAnEarlierRelease...` now expects a rejection. `TestZeroTokenOfAnEarlierStub...` holds [only because that write lacks a permit](write-order-audit.md#checks-by-hand). |
| `...BelowClusterVersion3` and `...AtClusterVersion1` | 6 | Deleted, because no server serves at those versions. The tests of that rejection and of the migration pass, and so does each one's counterpart for the present version. |
| `...DoesNotStart` | 3 | Replaced by `...DoesNotOverwriteALaterOne`, which pass. That is a weaker property: the cancellation is a message that can be delayed. They hold the request for the whole cut, and check the rejection and the value. |
| `TestDirectoryThatIsRestoredWithItsMarkerLosesNoCommit` | 1 | [Replaced](controller-faults.md#the-replaced-tests) by the scenario `restored-controller-marker`, which passes |
| `TestCandidateWaitsForADeletedLeaderThatRaisedNoFence` | 1 | It still fails. [No fix can exist](oldest-supported-release.md#clients-of-020-cannot-be-rejected) while clients of 0.3.0 are accepted. |

## Caveats and suspicions

| Case | Evidence |
|---|---|
| A revocation frees a lease at once | By hand, a revoked lease of 6 s was free after 6.2 s, and at once with `--immediate`. |
| A lost lease's holder overlaps with the next | `accept-loss` and `restore` reject a call without `--lease-delay`. The safety rests on the operator's value. |
| A keyed Go write is not resolved | `TestNextWriteWaitsForTheResolutionOfAKeyedWrite`, and the record below |
| A lost lease's handle stays valid | `TestTransactionOfSeveralKeysThatMeetsTheSuccessorEndsTheLease` has lost its mark. |
| A diverged copy becomes the owner | It still did, within 5 s of its restart. That is fixed, unless no owner has compared it since. |
| `safe-to-stop` passes before a rollback shows | It was rejected 30 times and passed 6 times in the runs below, never for a node with an absent fellow member. |
| Overlapping restores | `TestOverlappingRestoreKeepsTheLongerLeaseDelay` covers the delay and the predecessors. `TestStatedLeaseDelayAppliesIfAnotherRestoreCompletesFirst` has real processes. |
| Version floors after a rollback | `TestAcceptedLossThatARollbackResumesHasANewFloor` and two tests of unreported floors, all with model nodes |

## On real processes

| Check | Result |
|---|---|
| [The record of writes](write-order-audit.md), with all five callers, for 3 minutes with 36 faults | No violation in 3,905 episodes, of which 2,656 had an overtaken write. Without permits it had 15 in 18. The checker exempts [the false condition](write-permits.md#a-repeated-conditional-write) of a repeated gRPC swap. |
| [The controller's disks](controller-faults.md), in three runs | Two disks were emptied twice, and three twice. All three got old images 8 times. No answer was wrong in 62,330 operations, and all 243 further keys were read. |
| Directories and backups of formats 1 to 3 | `TestStoredClustersOpenWhole` and `TestStoredBackupsRestoreWhole` pass. |
| `.ci/run upgrade`'s test | No call of the Go and Python programs of 0.3.0 failed, and the records of 78,864 operations have no violation. |

The run that only emptied disks failed no request. In the two others, nodes were down or paused on purpose, so calls failed, and in one of them leases ended.
There `partition list` also showed an earlier epoch 7 times after a rollback.

## What remains

[Six entries](../docs/known-issues.md#wrong-answers-and-lost-data) are open.

| Entry | Why it stays |
|---|---|
| The controller and a node forget the same change | [An argument](epoch-records.md#not-covered) for old images. For an empty disk, a fix exists that would end the replacement of disks. |
| A corrupt copy serves | [Narrowed](diverged-successor.md#a-copy-that-has-diverged-on-its-disk). The rest needs a vote on each answer, or stopping a partition whose two copies differ. |
| An ignored signal shortens a write under `lock` | [A failed attempt](bugs/ignored-signal-shortens-write.md#several-threads). It is a regression from 0.3.0 under default settings. With `--containment namespace`, none of 240 writes was short. |
| A repeated conditional write | [A failed attempt and an argument](write-permits.md#a-repeated-conditional-write) |
| The Python package of 0.3.0 | [An argument](write-permits.md#the-upgrade) |
| An earlier Kubernetes adapter | As above |
