# A former member with a new disk joins a former owner

Fixed, within [the limits below](#not-covered). `TestFormerOwnerDoesNotServeWithAFormerMemberWhoseDiskWasEmptied` showed it in the simulator, where 7 of 8 seeds had a second owner. It has not been run on real processes.

1. A partition has the members A, B and C. Its owner A is cut off, keeps running, and is replaced.
2. B and C leave too. B later starts on an empty disk, under its ID. It holds no copy, so `safe-to-stop` permits that, and the controller sends it no epoch record.
3. The controller loses its state, and then reaches A and B, but neither C nor a present member.
4. B takes A's epoch for the active one. It answers A's seal, and gets a copy from A.

[The argument](../epoch-records.md) needs two members that remember each change. A member that loses its disk gets its records back with its copy, but a former member
never does. The two losses can therefore be any time apart, which the table of faults did not say.

## The first options, none of them built

| Option | Problem |
|---|---|
| The second reply of a seal must have a copy | A needs no seal. It can rebuild B in its old epoch, as after any loss of a disk. |
| A node on a new disk gets the records of all partitions | It would store and report them all, and an old image of B's disk still lacks them. |
| B refuses an active epoch that lists it, if it has no record of that partition and its first map on this disk lacked it | This seems the best. A real member with an old image or a damaged log is in the same state, so the controller must learn to take such a member in again as a learner. Until then it does not count, which lengthens outages in which a second member is absent. |
| A disk is a node's identity, so that a new disk needs a new ID | Simple and complete for empty disks, since B's ID then never answers again. It ends the documented replacement of a disk, and the recovery beside an absent member. |

The third needs a change to `spec/rollback.pml` first: `OLD_DISK` together with a rollback, at a node that is no member any more.

## Fix: departures

All four options change what a node does after the rollback. But B registered its new disk while the controller still knew everything, so the controller can return the record then.

| Option | Outcome |
|---|---|
| Each partition keeps its former members, and a registration returns its present record | Children inherit the set. The first nodes of a cluster that has grown to 16,384 partitions would get and store all of them. Not built. |
| Send the records only to a disk that may have lost them | Every reboot is such a case, so it saves little, and adds a branch. Not built. |
| **Each node's record keeps its departures** | A departure is the partition and the activation that ended the membership. That is what the intact disk has, under the ID of that time, so splits add nothing. |

Each activation or adoption gives a departure to the members that it omits. `RegisterReply` carries them, so the node has them before it answers a peer, and no step waits
for another message. A node whose disk has them writes nothing. They are recorded from cluster version 4 on, so members of release 0.3.0 keep equal states.

The members of a superseded epoch need a departure too, because a rollback can activate that epoch. `PartitionRecord.target_members` collects them until the next activation.

The model had hidden the bug: `OLD_DISK` restored the records of every node, which the code did only on first use. `FORMER_DISK` restores only the departure.

| Search | Result |
|---|---|
| Without departures | A counterexample after 5,975 states |
| Without those of a superseded epoch | None with two epochs, against my guess. With three, a counterexample after 5,976,143 states. |
| With both | No violation in 47,375 states with two epochs and deletions, or in 8,535,946 with three |

The expected failure is now the scenario `emptied-former-member`, which kills the mutant `rollback-restores-no-departure` with its first seed.
It passed 300 new seeds, and `random-rollbacks` and `random` passed 600 each.

**Cost.** The controller keeps about 50 encoded bytes for each pair of a node and a partition that it has left, until the node is removed. That would be 15 MB for
300,000 such moves. These are estimates: nothing was measured at scale.

### A controller that has lost the departure

The controller must have the departure when the new disk registers. The first fix lacked it in three cases:

1. The controller has lost that change before. Two losses of the controller, with B's new disk between them and A cut off throughout, issued an epoch twice in 2 of 4 seeds.
2. The node left below cluster version 4.
3. The node was a member only of a superseded epoch, and registered before the next activation. It gets the departure at its next start.

Each report now has a digest of the node's departures. A leader asks for them when it changes, and adopts those that it lacks. The scenario `emptied-between-losses` shows
case 1, and kills the mutant `rollback-adopts-no-departure` with its first seed. Case 2 is closed only as far as the node's disk has the epoch record, which release 0.3.0 did not write. It has no test.

With this change the random runs missed the mutant `rollback-ignores-later-activation`, which they had only found by chance. Its directed scenario, `unreported-activation`, took four attempts:

| Attempt | Why the mutant survived |
|---|---|
| A replaced replica meets a staying member that cannot report | The controller needs the reports of both replicas in order to suspect the owner, so it began no epoch. |
| The same, with the staying member's old reports delayed past the rollback | One run of 30 ended without progress, which is no kill. |
| A replaced owner restarts, which is a certain fault | It sealed, but the staying member had trimmed its log, and sent no snapshot. |
| The same, cut off before the move is complete | Killed by seed 4. |

### Not covered

Case 3, and a node that loses its disk before its first report to the controller that lost the departure. Then no disk that the controller can reach has the record.
