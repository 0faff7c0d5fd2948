# Tests that failed by chance

## The problem

Three of four runs of `.ci/run race` failed in `internal/cli`, with different tests. Most had exit status 5 from a `lock` that a signal or `--wait` had ended:
"the lease may be taken until its TTL ends". The same tests had passed 99 commits earlier.

All figures are single runs under the race detector, on 9 cores of a guest with a load average above 200 and about 15% of steal time. They show the cause, and are no benchmark.

## The cause

The package runs its clusters and most commands in one process. `get`, `put`, `list`, `watch` and `txn` each started a tuner of the garbage collector, which changes the whole process.
Since [huge pages](thread-pool.md#the-stalls), a tuner that finds 64 MiB of live heap allocates 4 GiB once, and forces a collection. So from the moment at which
enough clusters were running, every such command did that, and all clusters stopped meanwhile. A real command has one tuner, and was not affected.

`GOGC` disables the tuner, so one binary gave both columns. It ran with `-short -parallel 32` and `GODEBUG=gctrace=1`.

| | With the tuners | `GOGC=100` |
|---|---|---|
| Forced collections of a heap above 4,000 MB | 39 | 0 |
| Longest stop of the world; collections with one above 500 ms | 1,241 ms; 25 | 21 ms; 0 |
| Longest withdrawal of a `lock` | 1,960 ms | 466 ms |
| Time of the run | 179 s | 62 s |

Both runs got a stray SIGTERM after 60 s, which failed a test of the first, so the last row is only a rough guide.

## What changed

| Change | Gain |
|---|---|
| Only `cli.Main` tunes the collector, and `cli.Run` does not. | The cause is gone. The package then passed with `-parallel 32` on those 9 cores. |
| `lock` waits for its withdrawal for up to 5 s, instead of 500 ms. | Its exit aborts the withdrawal, which needs up to two commits. Here single fsyncs took up to 981 ms, and a failover takes longer than 500 ms too. `TestLockLeavesTheQueueThroughAStallOfOneSecond` fails without the change. |
| `.ci/run` calls `sync` after each stage, and after compiling for the race detector. | Not measured. This guest writes dirty pages back after 10 minutes, and so during the stages that bound real time. Beside the writeback of 2 GB, an fsync took up to 512 ms. |

A signalled `lock` now takes up to 5 s to exit in an outage. We did not wait for the whole `--timeout` of 15 s, since container runtimes send SIGKILL after 10 s.
A second signal cannot shorten the wait either: `timeout` sends each signal twice, to the child and to its process group.
The library's default stays at 500 ms, because a program that keeps running completes the withdrawal in the background.

## What we had wrong

- **"The tests lack CPU time."** A lower `-parallel` helped only because fewer clusters reach 64 MiB less often. Six ordinary tests together stayed at 22 MB, and took 5 s with or without the tuners.
- **"It is the thread pool."** In-process clusters have no event loops.
- **"It is the disk."** With 2 GB of writeback at a time beside them, the two signal tests passed three of three runs on that disk, as they did on tmpfs.
- **"A withdrawal is lost."** The failed test had already seen the key free, and the withdrawals that we timed were only late.

## A count of 2,475

`TestBulkCommandsSelectByHolderAndPrefix` once printed `deleted 2475` for 2,500 keys. It did not check the `Batch` that wrote them. In that run's log, two disks counted as stalled and
a partition failed over during the batch, and no epoch changed during the deletes. So we infer that 25 writes had reached their timeout of 15 s. The test now checks the batch.
To exclude a wrong count, we ran `delete --prefix` of 2,500 keys 60 times, and killed and restarted a node during 53 of them. Each printed 2500, and left no key.

## Other failures

| Test | Cause | Change |
|---|---|---|
| `TestDescendantsEndIfLockAndItsSupervisorAreKilled` | It took a zombie for a survivor. This guest's PID 1 needed 1.3 to 2.0 s to reap an orphan, and the test's TTL is 2 s. Under a subreaper that never reaps, it failed three of three runs, and each `sleep` was a zombie. | It and `TestDescendantThatLockMayNotSignalEndsBeforeNextHolder` accept a zombie, and check at the same moment as before. With `--containment none`, the first still failed three of three runs. |
| `TestMisconfiguredNodeHasItsExitStatus` | The node had another cluster's controllers, but rejoined its own cluster instead of exiting. A leader sends periodic hints to a silent node's address, and we infer that one came first. | The node listens on another port. 25 of 25 runs passed. |
| `TestConcurrentListsOfManyPartitionsSucceed` | Under the race detector on a busy machine, a list waited for more than its 5 s. | `-short` skips it, so it runs only without the race detector. |
| The simulator's package on 2 cores | It took 955 s of CPU time on the busy guest, and reached `go test`'s timeout of 10 minutes. The profile is flat, with 7% in the collector's workers. | Below 4 cores, 17 simulations of busy clusters are skipped. The rest took 292 s. CI on a larger machine runs all. |

Two tests still depend on spare CPU time, and are unchanged. Both failed only under the race detector, with many times the clusters for each core that CI has:

- `TestBenchThroughEachGatewayRecordsAHistoryThatPassesCheck` counted 112 errors once, with up to 20 clusters on 4 busy cores. No answer was wrong. They were probably rejections for overload, but the errors were not kept.
- `TestAdministrativeCommandsExplainRejections` saw `healthy: false` without a list of controller members once, with 32 clusters on 9 busy cores. `status` waits 2 s for that list.

Without root and on 2 cores, every other package passed, in 30 minutes with the compilation.

Under the race detector, `internal/controller/fsm` takes about 300 s and `internal/testing/e2e` about 275 s, since their tests mostly run one at a time. They set the duration of `.ci/run race`, which was 442 s in a full run of about 28 minutes.
Dividing them among processes would shorten it, and was not tried.
