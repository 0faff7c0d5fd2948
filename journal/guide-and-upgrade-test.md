# An independent test of the guide and of upgrades

A tester who wrote none of the code first read only the README and the guide, and then followed [the upgrade manual](../docs/operations/upgrades.md) on real processes.

## The guide

The fenced worker ran from those pages alone. The first copy was paused with token 2. The second wrote with token 8, at version 18. The first then
printed `lease lost`, and the output still had version 18. The HTTP examples worked as typed, except that grpcurl was not installed.

| Where the reader failed | What the code does | Change |
|---|---|---|
| The first page put `ErrWrongCluster` under "try later" | Every lease has ended | Its row is now "stop the job" |
| "Test `ErrUnknown` first" was the table's second row | | The rows are in the order of the tests |
| "`Resolve` it" seemed to cover `Lock` and `Release` | The first leaves no handle, and the second's error has no `WriteID` | Each has its own rule |
| Nothing said what follows `ErrNeverApplied`, or a second `ErrUnknown` | | Added |
| Nothing said that a lock lets a finished job run again | | Added |
| Python's errors had no actions | | A table of them |
| Owner, epoch, `current`, member, handle and idempotency key were used before any definition | | Defined |
| The HTTP lease example had the literal token 2 | That is right only for a partition's first write | It reads the token |
| `kill %%` named the worker's job by the end of the page | | `kill %epochkv` |
| The guarantees had clock names, `IN_DOUBT` and a table of witnesses | | Moved to the architecture and operations pages |

## Rolling upgrades from 0.3.0

Each run had three nodes, three controller members and default flags. The load was 0.3.0's `bench` with 600 leases at 600 operations a second, with a checked history,
and three threads of its Python package, which renewed, read, put, committed, locked and deleted. The machine was shared and overloaded.

| Order | Go operations that failed | Python calls that failed | Longest Go wait |
|---|---|---|---|
| As documented | 0 | 0 of 11,608 | 58 ms |
| TLS; nodes first, then a move and a split, then the controller in reverse | 0 | 0 of 8,320 | 46 ms |
| Interleaved, with a move, a split and four SIGKILLs | 0 | 0 of 8,374 | 90 ms |
| All but one node; a move, a split, a keyed write and a revocation; then back | 0 | 0 of 8,142 | 80 ms |

A watch and a lock waiter of 0.3.0's command also lasted through an upgrade. The version stayed at 3 while the last old node was down.
Release 0.3.0 restored backups that the new command made at versions 3 and 4.

## Old directories and backups

Each release built a restored cluster with keys, a lease, a paused waiter, an idempotency key and a split, and from 0.2.0 on a fence. All processes were then killed.
After the upgrade, the list of keys, versions, holders and tokens was the same. The waiter got the lock, and the repeated write applied nothing. Each backup restored whole.

| Variation | Releases | Result |
|---|---|---|
| Four kills of all processes, 2.6 to 3.8 s after their start | All three | Whole. Whether a kill fell between two writes of the migration was not observed. |
| A fourth node never returns | 0.1.0, 0.2.0 | `status` names it, and `--lost --force` ends the wait |
| An old node starts during the migration; then all go back | 0.1.0, 0.2.0 | It exits with 6, and the old release then serves everything |
| One new process, or only new controller members, beside old ones | 0.1.0, 0.2.0 | Exit status 6 with the remedy. Only the PID in `LOCK` changes. |
| 0.3.0 at version 1 or 2, whose last old node gets the new binary | 0.1.0, 0.2.0 | The same, and the old binary runs again |

Every command of 0.1.0 that reached a server, and `restore` of the two later releases and `accept-loss` of 0.3.0, got a message that names the upgrade.

## Two faults

**The controller never raised its log's format.** Release 0.3.0 therefore opened a controller's directory of version 4, changed its log files, and failed only at the first new command.
Its exit status was 1, at which systemd restarts it; the manual promises 6 and unchanged files. No data was lost. The existing test edited a log's version by hand, and the
upgrade test accepted any exit. The controller now raises the format as a node does, from its next write on. The upgrade test requires the log's rejection, and failed without the fix.
`TestMemberBelowTheMinimumVersionExitsUnchangedBesideAnEarlierRelease` wrote its directory at version 4 and then declared it old. It now writes it at version 2, with the same assertions.

**The migration's first step allowed commands of "0.3.0 or later".** The new `backup` fails on 0.2.0 with `list_kind 4 is unknown`, and 0.1.0 rejects every new command. The step now names 0.3.0.

A wrong guess: the first comparison of directories reported that each refusal changes a file. That was the PID in `LOCK`.

## The replaced tests

The nine tests of wrong answers with earlier versions that were replaced or unmarked were compared with those of 0.3.0. Two scenarios had lost coverage: the
successor of a diverged owner, and the blame after a failover, ran only at version 4, although a cluster serves at 3 during each upgrade. `divergence_version3_test.go` runs them there, and they pass.

The [argument](oldest-supported-release.md#clients-of-020-cannot-be-rejected) about `TestCandidateWaitsForADeletedLeaderThatRaisedNoFence` holds for a store with opaque values.
The adapter of 0.2.0 calls only `Get` and a conditional `Put`, and no field that 0.3.0 added to the protocol is in every handshake or write. Two more options fail too:

- A server could tell the releases apart by a challenge to which they react differently. But a rejected leader keeps working until its own deadline, and its record may date from before the migration.
- A candidate could read the deleted record from the watch history. That history is short, and a lease duration has no bound.

Only a server that parses election records would pass the test.
