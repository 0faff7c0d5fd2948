# The oldest supported release

## The problem

Release 0.3.0 could serve at cluster versions 1, 2 and 3, beside servers, clients and commands of every earlier release. Eight of its 18
known wrong answers existed only there. A fix that needs a stored record cannot work while an old process would drop that record, so each
got a weaker substitute below version 3, and some substitutes had bugs of their own ([one](bugs/stale-mismatch-blames-the-new-owner.md),
[another](bugs/restarted-diverged-replica-becomes-owner.md)). The controller's model tests also ran at version 1 unless they asked for
more, so most of them tested a version that no new cluster has.

## Options

| Option | Verdict |
|---|---|
| Keep serving at every version, and patch each bug | No. The bug files show why several have no complete fix there. |
| Reject old directories, and require an upgrade through 0.3.0 | No. Stored data must open in every later release. |
| An offline command that rewrites the files | No. It needs its own crash recovery, and a second reader of every format. The decoders exist, and logs already mix formats. |
| Raise the version as soon as the controller members are new | No. An old node that only the controller cannot reach would acknowledge entries that it cannot apply. |
| Let nodes register and report, but hold their requests | No. A registered node seals epochs, expires leases and writes its log. Each of those would need a condition. |
| **Hold the registrations** | Chosen. A node that has not registered already does nothing, so the node needs no state for the migration. |

So the migration is one controller command, the existing change of the version. [formats.md](../docs/internals/formats.md#the-migration) has the rules.
The leader needs no report: a `Register` names the highest version of its binary, and proves that no old process has that directory.
The price is that the leader knows nothing about the copies, so a node that is gone needs `--lost --force`.

## Telling a rolling upgrade from a stop of all processes

A directory looks the same in both cases. Only another running process shows the difference.

- A controller member probes the others, and listens for reports, for 2.5 s before its first write. A sole member has only the reports,
  which nodes send each second. An old process that appears later still makes it exit, and the old release can read all that it has written by then.
- A member with an empty directory replays the versions 1 and 2 of a cluster that is now at 3. It therefore judges only once it has caught up.
- No earlier controller puts the cluster version in its `RegisterReply`. The node keeps that reply until the map update that follows it.
  The rejected attempt has used an incarnation, so the old binary catches up after its restart, as after a reboot.

A wrong guess: "nothing is written before the registration". The first test that compared the files failed, because opening a log truncates its
last segment and prepares the next one. The old release reads that well, but the promise was an unchanged directory. A log of an old format now
does that work at its first write.

Another one: "protocol version 1 can go entirely". With the real binary of 0.1.0, neither side then heard the other, and the new process waited instead of exiting.
Links between members therefore still accept it.

## Clients of 0.2.0 cannot be rejected

Release 0.1.0 speaks only protocol version 1, which servers now reject from clients. For 0.2.0 and 0.3.0, one program was built against both releases, and its frames were recorded:

| Frame | 0.2.0 | 0.3.0 |
|---|---|---|
| `Hello` | `protocol_version: 1, max_protocol_version: 2` | The same. Its two new fields are set only by a gateway or a custom dialer, or during renewals. |
| `ROUTES`, `PROBE`, `GET` and a conditional `PUT` | | The same fields |
| The Kubernetes adapter's start of a term | A conditional `PUT` of JSON | A fence, and a `PUT` with `starts_term` |

A new protocol version would reject 0.3.0's clients too, and those must work through the upgrade. So a server must be safe beside 0.2.0's programs.
For restores it now is: the old commands lack a field that the server requires. One case remains, and no fix for it can exist:

`TestCandidateWaitsForADeletedLeaderThatRaisedNoFence`. A leader with the adapter of 0.2.0 has a lease duration of an hour, and its key is deleted.
A new candidate with a duration of a minute then starts, and leads beside it.

- The candidate cannot be safe by itself. It sees an absent key and no fence, exactly as at the first election. The duration has no upper bound, so no finite wait covers it.
- The server cannot reject that leader. Its requests are byte for byte those of a 0.3.0 program that stores the same JSON with `Put` and `IfVersion`.
- The server could parse values, and raise the fence for whatever looks like an election record. That would make it write keys that no client has named, in a store whose values are opaque.
- A candidate could raise the fence for each record that it reads. That helps only candidates that ran before the deletion, and those already remember the duration.

The remedy was the user's: upgrade the adapter. [Requiring protocol version 3](#raising-the-floor-to-040) has ended the issue.

## Outliers that 0.3.0 has recorded wrongly

Versions 1 and 2 store no mismatch, so the migration has none to discard. But 0.3.0 could record a wrong outlier at the moment of its own change to version 3.
[The entry on diverged copies](diverged-successor.md) has the treatment.

## Checks

`TestMigrationSurvivesACrashAtEachWrite` tears each log write in turn, from the first of the controller until every node has written in the new format.
That is about 20 points, and each restart has every record. `.ci/run upgrade` runs the real binaries of all three releases.

## Raising the floor to 0.4.0

Five known wrong answers still needed an older client or cluster version: two incomplete backups, the unordered writes of the Python package of 0.3.0,
the adapter above, and the revocation that frees a key at once at cluster version 3, which every upgrade from 0.3.0 passed through.
So release 0.5.0 requires protocol version 3 of clients, rejects that package's calls, and serves from cluster version 4 on. The migration is unchanged, and now also covers version 3.
A node no longer waits for a map update to learn the version, because every controller that omits it from the `RegisterReply` is too old.

Moving the two constants was not enough. Version 3 can hold more than 1 and 2 could, and version 4 is the first that nodes store:

| What a cluster at version 3 can hold | Treatment |
|---|---|
| A frozen partition | The migration waits, and `status` says to go back to 0.3.0. Only that release can tell which copies are outdated. Nothing has been written, so the way back is open. |
| Outliers that 0.3.0 may have recorded wrongly | The migration waits, and `status` says to run 0.4.0 first. See below. |
| A restore that is unfinished or in its lease delay, and an accepted loss without a version floor | The code that completes them stays. |
| Drains, moves and splits | They are in the controller's records, and continue. |
| Nodes without a stored registry | See below. |

**A node claimed a version that its directory lacked.** A process starts at `MinClusterVersion`, and sent that in its summary. With the floor at 3 this meant nothing.
At 4 it has two readers. A controller of 0.4.0 at version 3 would take it for a lost raise, and raise the version beside nodes of 0.3.0.
And `controller recover` would rebuild a controller from nodes that store no registry. A node that has not registered now sends only its logged version
(`TestNodesThatStoreNoRegistryRecoverNoController`). That makes the summary proof, so a controller that has lost the migration repeats it under running nodes.

**The first design for the outliers lost.** It migrated such a cluster only to version 4, and let the existing comparison replace the records before the raise to 5:

```go
case m.IsMigrating() && len(planner.ListOldOutlierRecords()) > 0:
	m.leader.proposeClusterVersion(ids.MinClusterVersion) // Nodes compare their copies only once they have registered.
case planner.ReplaceOldOutliers():
	m.leader.proposeClusterVersion(version)
```

Both tests of that comparison failed once their nodes restarted after the record, as they do in a migration. The first epoch avoids the recorded outliers, so it goes to the one diverged copy,
which would serve before any comparison. Clearing the records would lose the right ones. So the migration waits, and the comparison is deleted.

Links between members still accept every protocol version, for the reason under "Another one" above.

**Costs.** Every program from before 0.4.0 must be upgraded before the servers. A cluster of 0.3.0 needs a stop, or a rolling upgrade to 0.4.0 first.
An adapter before 0.3.0 that leads at the moment of the upgrade can no longer renew, so it stops within its renew deadline.
