# A former member with a new disk joins a former owner

Open. `TestFormerOwnerDoesNotServeWithAFormerMemberWhoseDiskWasEmptied` shows it in the simulator, where 7 of 8 seeds had a second owner. It has not been run on real processes.

1. A partition has the members A, B and C. Its owner A is cut off, keeps running, and is replaced.
2. B and C leave too. B later starts on an empty disk, under its ID. It holds no copy, so `safe-to-stop` permits that, and the controller sends it no epoch record.
3. The controller loses its state, and then reaches A and B, but neither C nor a present member.
4. B takes A's epoch for the active one. It answers A's seal, and gets a copy from A.

[The argument](../epoch-records.md) needs two members that remember each change. A member that loses its disk gets its records back with its copy, but a former member
never does. The two losses can therefore be any time apart, which the table of faults did not say.

## Options, none of them built

| Option | Problem |
|---|---|
| The second reply of a seal must have a copy | A needs no seal. It can rebuild B in its old epoch, as after any loss of a disk. |
| A node on a new disk gets the records of all partitions | It would store and report them all, and an old image of B's disk still lacks them. |
| B refuses an active epoch that lists it, if it has no record of that partition and its first map on this disk lacked it | This seems the best. A real member with an old image or a damaged log is in the same state, so the controller must learn to take such a member in again as a learner. Until then it does not count, which lengthens outages in which a second member is absent. |
| A disk is a node's identity, so that a new disk needs a new ID | Simple and complete for empty disks, since B's ID then never answers again. It ends the documented replacement of a disk, and the recovery beside an absent member. |

The third needs a change to `spec/rollback.pml` first: `OLD_DISK` together with a rollback, at a node that is no member any more.
