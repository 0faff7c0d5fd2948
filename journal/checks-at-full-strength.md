# Checks at full strength

## The problem

Several checks had been weakened after failing runs, two suites never ran in CI, and an intermittent mark passes either way.
[Tests that had been relaxed](relaxed-tests.md) has the earlier reviews. A model that wrote none of those changes went through them again.

## Safety under a known issue

| Check | Before | Now |
|---|---|---|
| Final read at peak | A known issue excused an incomplete one | A violation |
| Final read in the other ten fleet scenarios | Not checked at all | A violation |
| Final read of `bench` | It ended at its first failure, such as a timeout behind the load's backlog | It repeats a failed read twice. Against a dead cluster it therefore ends two timeouts later. |
| Late service in the unrestricted simulation | The expected failure ended the run before its history was checked | The run waits for its backlog, and then makes every final check |

The short forms of those ten scenarios and of four at peak then had a complete final read, once each. The remaining symptoms that a mark can excuse are
lost leases, slow or failed calls, needless failovers and a late generator. None is a wrong answer, and each of those runs has its history checked.

## The simulator

| Check | Before | Now |
|---|---|---|
| After a rollback: promises, confirmations, read indexes, deletions, copies on disk | Skipped | As without a rollback. They never needed the latest record. |
| After a rollback: who leads an epoch, and whether a replica has each commit | Skipped | Against every content that the controller has published for that epoch's number |
| After a rollback: exclusions, provisional commits, activations | Skipped | Still skipped: they need the latest record, of which there are then several |
| No answer from an old epoch | Every response in an accept was exempt | Only the client's own probe for a seen version. Any other response there fails the run. |

The scenarios with `rollback`, `datagrams` or `lost-attachment` in their names passed 400 seeds each. No bug was planted for the restored checks alone.

## The audit

- A revocation ended the hold, so no overlap with the next holder could show. It now ends only the token, and the recorder contends for the key before the former holder releases it.
- The test of write order passed with a Python caller that could not import its package: 9,949 episodes, none with a write. Each caller now needs an overtaken write.
- Its checker exempts no false failure any more. A write with a version condition, and a bulk removal, may still follow a write that changed nothing. The second is [a known issue](../docs/known-issues.md).
- The three exemptions that are wider than promise 5's remain, because the fault log cannot decide them.

## Other tests

| Test | Outcome |
|---|---|
| Floods of a namespace; write order under faults, with TLS and five kinds of caller | In CI, as one stage of about 75 s |
| `TestConcurrentListsOfManyPartitionsSucceed` | Under the race detector again, with the same concurrency on 32 partitions |
| `TestFloodDoesNotCostAnotherTenantItsLeases` | Still skipped there. It measures speed, and the ordinary run has it. |
| A failed `session revoke-all` | It must name the unavailable partition again. An attempt that times out earlier is repeated. |
| A snapshot with retention on | It still omits retained events: an expected failure. The events that it has are checked for gaps. |
| `...DoesNotStart` | Not restored. A cancellation is a message that can be lost, so no server can keep an abandoned write from starting. |
| `TestOverloadByRenewalsLosesNoLease` | Not restored. At 1.5 times the capacity, a third of the renewals can end within 2 s only by failing. |
| `TestPollsForALargeEventExtendItsPinUpToALimit`; pauses, shedding and connection priority | Not restored: their mechanisms are gone |
| An explicit renewal that never probes, however long it has waited | That mutant had survived. `TestExplicitRenewalProbesAfterALongWaitForItsOwner` kills it. |
| A stale mutant | The command now fails before its first build, instead of after ten minutes |

## Intermittent marks

| Bug | Strict reproduction |
|---|---|
| A descendant survives; a robust list is missing | The script waits for the processes' states in `/proc`, instead of sleeping |
| An early SIGQUIT | `GODEBUG=inittrace=1` writes to a full pipe, which holds the process after the runtime has installed its handler. A search for the delay had missed it in 4 of 20 runs under the race detector. |
| A fence above a quota | Small values fill the remaining room |
| An idle connection | It runs only with the default `tcp_retries2` |
| An outage of the clients, near the CPU limit and at full size | Up to five further seeds. Both showed in 6 of 6. |
| A backlog behind the smallest window | A directed case, in 30 of 30 seeds |

Three simulations have none: the cold start, the repair, and the failovers during a drain. None showed its symptom in seeds 1 to 6, and a pinned seed
would lose it with the next change of the code. The scenarios of `verify` have none either.

## Fuzzing

The evaluators of requests, entries and namespace calls had targets, as had the log, snapshots, frames, packets and tickets. Five parsers had none: JSON bodies,
permits, watch cursors, backup files and identities. Each now has one with a property beyond the absence of a panic, and 200 seeded mutations of each sample in `go test`.
The targets of cursors and backups compute the checksum themselves, since a mutation would otherwise never reach the parser. The corpus found no bug.
The Python and Java clients' decoders are not fuzzed.

## Tests that failed now and then

| Test | Cause, or count |
|---|---|
| `TestActiveThreadsFollowTheLoad` | If the goroutine that extends the pace was late, the threads waited for input, of which the test has none. A planted delay of 50 ms fails it, and the new form passed 20 of 20 with that delay. A pace of an hour was a wrong fix: `Close` waits for parked threads until it expires. |
| `BenchmarkMainJob` | Its host delivered heartbeats as envelopes |
| `TestBulkCommandsSelectByHolderAndPrefix`, `TestLockGroupEndsBeforeNextHolderIfSupervisorIsStoppedOrKilled`, `TestSignalDuringTheStartOfLockGivesItsStatus`, `TestAdministrativeCommandsExplainRejections`, and both tests of `bench` with a history | Each passed 20 of 20 runs under the race detector, on three cores beside compilations or simulations. That finds no cause, and excludes only frequent failures. |
| `permits`, without a rejected permit | It recurred in 2 of 500 seeds, and is no bug of the product. In seed 1471 the owner rejected 62 writes, each after its caller's timeout of 1 s. In seed 1283 the partition allowed 12 pending requests and answered 933 as overloaded, and no ordered write was rejected. The checks of order held in both. |
| Simulated `cpu-starvation` and `renewal-overload` | [Two regressions](bugs/probe-before-renewal-ends-leases.md) failed 8 of 12 and 5 of 9 seeds. The first had passed CI, which runs one seed. |
| Simulated `packet-flood` | Open. It missed a limit of goodput, latency or recovery in 4 of 12 seeds, and 0.4.0 failed 5 of them. Any change of timing can therefore fail its one seed in CI. |
| Simulated `read-flood`; `TestPeakZoneThatLosesInboundPackets` | 12 of 12 and 10 of 10 seeds passed |
| The set-up of `node-return` | It passed one run. The failed run's log was not kept, so the cause is unknown. |
