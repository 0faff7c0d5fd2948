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

The remedy is the user's: upgrade the adapter. The first release that requires a protocol version above 2 ends the issue.

## Outliers that 0.3.0 has recorded wrongly

Versions 1 and 2 store no mismatch, so the migration has none to discard. But 0.3.0 could record a wrong outlier at the moment of its own change to version 3.
[The entry on diverged copies](diverged-successor.md) has the treatment.

## Checks

`TestMigrationSurvivesACrashAtEachWrite` tears each log write in turn, from the first of the controller until every node has written in the new format.
That is about 20 points, and each restart has every record. `.ci/run upgrade` runs the real binaries of all three releases.
