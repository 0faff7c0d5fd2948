# The doubt: a controller that cannot prove its history

## Problem

[Epoch records](epoch-records.md) make a rollback of the controller harmless while the members' disks are intact. A member with an old or empty disk takes its promise from the
controller, so the two can forget one change together. That entry shows two histories that look alike, and chose to serve in both. Independent tests then lost acknowledged writes
on real processes in four ways: [an old exclusion](bugs/old-exclusion-outvotes-running-member.md), [a former owner](bugs/former-owner-serves-after-recovery.md),
[a second placement](bugs/second-placement-deletes-all-copies.md) and [nodes that were declared lost](bugs/lost-nodes-serve-after-rollback.md).

The two histories differ in one respect: in the harmful one, the controller has lost commits. It cannot know that it has, but it can know that it has not.
So only a controller without that proof needs to wait.

## Decision

A leader without the proof commits a doubt ([controller.md](../docs/internals/controller.md#doubts)). Each epoch carries the doubt of its Begin, and the nodes compare the two
([architecture.md](../docs/internals/architecture.md#a-controller-that-has-lost-changes)). A doubt changes no partition's record, so it is one small command at any size.
Reads and writes are untouched: an append names the doubt only until its receiver is `current`.

## Options for the trigger

| Option | Why not |
|---|---|
| A majority lacks its markers | Commits are also lost by two old disks of five, by a second old disk while the first is below its floor, and by one beside a lost member. Each is a test in `doubt_test.go`. |
| A report shows a lost revision | The nodes that know are the absent ones. |
| Every election, or every recovery | Each reboot of a member would then change every partition's epoch, and wait beside an absent node. |
| One bit, "proven" | A member that was cut off keeps its bit and a higher term, and can then win with the votes of members that the doubt has proven. That erases the doubt and all after it. `MUTANT_PROOF_OF_ANY_DOUBT`. |
| **A proof for one doubt** | Chosen. |

The machine becomes the leader only once the doubt is applied. So no code in the planner handles a pending doubt, and each member that acknowledges a later command has heard of it.

## Options for the partitions

| Option | Why not |
|---|---|
| Wait for one intact member to confirm the record | It can have missed the end of an exclusion. `MUTANT_EXCLUSION_COUNTS_IN_DOUBT`. |
| Only make seals stricter | A former owner catches up an emptied member, and needs no seal. `MUTANT_CATCHES_UP_IN_DOUBT`. |
| A restarted copy counts only in an epoch that began after its restart | It passes the model, but each epoch must list its members' incarnations, and each restart in doubt needs another epoch. The controller's history is intact since the doubt, so any epoch with that doubt will do. |
| Order doubts by their numbers, and let a node keep the highest | A lost doubt can have a higher revision than the next. A node instead replaces its doubt by compare-and-swap, in the answer to its report. |
| Wait for every node | One dead node then blocks every partition. |

## Wrong guesses

- I let the leader activate an epoch that had been prepared before the doubt, as the first model did. The search with lost nodes found that it then commits with an acknowledgement of a node that has since been declared lost, after a later epoch has sealed without it.
- I counted a removal that the leader had adopted as a declaration of loss. [Two stale copies then sealed](bugs/adopted-removal-counts-as-reply.md).
- A bootstrap raises a doubt like any start without markers. A member that joined late could raise a second one with its first vote, after `bootstrap` had returned, and the placement would wait for ever. `bootstrap` now waits for the followers' proofs.
- The first model of the nodes let each learn the doubt in a step of its own, and had not ended at 2 GB. Learning it only when a seal needs it covers the same histories in 1,432,822 states.
- The first random scenario with a lost disk passed 200 seeds without any doubt, because queued messages told the former owner of its successor. With those dropped, and the other nodes hidden, 7 of 25 fail.
- Two counterexamples were the models' own: a former leader was checked against later commits, and provisional service lacked the previous owner.

## Cost

| Case | Before | Now |
|---|---|---|
| All machines lose power, and a member that was excluded stays absent | Served | Waits for it, or for `--lost` |
| A node restarts beside an absent member, with a power loss of most controller members or `controller recover`, or before the doubt has ended | Served | The same |
| Two members are declared lost in doubt, beside a running owner or a copy that an exclusion leaves | Served | Needs `accept-loss` |
| Most controller members lose power between `bootstrap` and the first placement | Placed | Needs `bootstrap` again |
| A member of the first epoch is absent, and a doubt precedes the activation | Replaced | Waits for it, or for `--lost` |
| Most controller members lose power, or a sole one reboots, while the nodes serve | Nothing | One epoch change for each partition, 2 s after the election and 1 ms apart. The owner stays, unless it does not report. A move or split that had begun its epoch is abandoned. |

Each copy in a report grows by about 15 bytes, and `bootstrap` takes up to one heartbeat more.

With four nodes on four busy cores, all of 2,048 partitions changed their epochs and kept their owners within 10 s of a power loss of the controller. The slowest of 1,115 sequential writes took 254 ms, and with 16 partitions 40 ms. Each was one run.

## New seeds

No run gave a wrong answer. The runs used several commits of this change.

| Scenario | Seeds | Failures |
|---|---|---|
| `random` | 5,500 | Seed 5302750 needed `accept-loss`: [a stale `log-damaged` file](bugs/stale-damage-file-makes-a-copy-partial.md), since fixed. |
| `random-rollbacks` | 1,900 | Seed 8200223: the known exit of a node whose peer knows a lost incarnation |
| `random-rollbacks-with-disk-loss` | 3,600 | Three [permanent exits](bugs/peer-route-stops-a-node-for-good.md) of a node. Seed 7100970 had [a cause of its own](bugs/delayed-registration-applies-twice.md). Both are fixed. |
| `random-datagrams`, `random-replica-reads` | 800 each | None |
| `random-sessions` | 800 | Eleven clusters waited for a second `bootstrap`, which the simulator now repeats. Seeds 7300306 and 7300706, with TTLs near 115 ms, look like the known acquisition that renews without an end. |

After the fixes of seeds 5302750 and 7100970, 4,575 further seeds all passed: 3,175 of `random`, 425 of `random-rollbacks`, 475 of `random-rollbacks-with-disk-loss`, and 500 of the three other scenarios.

## Not covered

- **Cluster version 4.** A member of 0.4.0 would skip the doubt, so none is raised. A rollback to images from that version raises one as soon as a node shows version 5, which [was too late](bugs/images-of-version-4-raise-a-late-doubt.md) until the upgrade itself raised one.
  The [first placement](bugs/upgraded-cluster-is-placed-again.md) has a rule of its own there.
- **Members that return with their markers, or a leader that is paused throughout the others' rollback.** Both are processes that have outlived their history.
- **A node that was declared lost and never stopped,** after a rollback of that declaration. It is `current`, and nothing that it or the controller has shows otherwise.
- **All three members of an epoch, declared lost, return after such a rollback.** They and the controller then have the disks of a power loss of all machines, which must serve.
- **`--lost` in doubt beside an old disk,** which is two lost copies.
- **`bootstrap` after a rollback to before the placement.** The operator has declared the cluster new. The placement's ID only keeps the real copies. It is tested, and not modelled.

The last now [needs `--confirm-new`](bugs/repeated-bootstrap-serves-empty-partitions.md). The three before it are expected failures in `unsafe_rollback_test.go`. Each reads an old version, or none, of an acknowledged write. The first of them needs two such nodes, since a seal in doubt needs two `current` copies.
