# Adopted removals let a former member seal alone

Found by a review of the seal against `spec/rollback.pml`, before release 0.4.0. The model covers one member that is declared lost. The code stopped waiting
for any number of removed members, on the grounds that the second removal needs `--force`. That is so only if the map has the partition's present members.

A controller that has lost its state adopts removals from every node, but epochs only from a partition's members. So it can have the first without the second.

1. A partition has the members A, B and C. Its owner A is cut off, and is replaced.
2. B and C are drained and removed, or declared lost, one after the other. No `--force` is needed, and the partition always has its quorum.
3. The controller's disks are emptied or rolled back. A returns, and the present members are cut off.
4. A reports its epoch, and some other node the two removals. A is the serving owner and awaits nobody, so it seals alone, and serves with a new member.

The same happened to a pending move ABD, if B had missed its activation and A and D were removed later: B and C then skipped the move.

Each form gave a second owner in 8 of 8 simulator seeds. On real processes, the first lost 21 acknowledged keys, and the audit found 26 overlapping leases.
`random-rollbacks` had missed it, because it never removes two members of one epoch.

## Options

| Option | Outcome |
|---|---|
| Adopt no removal | A removed node could return, and every declaration would have to be repeated. |
| Adopt a removal only once the map is current | The controller cannot tell. |
| Store with each removal the epochs that replaced the node | It would work, but every node stores every removal for good, and each would grow by all partitions of that node. |
| Let the operator repeat `--lost --force` | Another state for each partition, for a case that `accept-loss` already ends. |
| **Mark adopted removals** | One field. |

## Fix

`NodeInfo.is_removal_adopted` marks a removal that the controller has from a node. One reply does not seal an epoch that has such a member, unless the operator accepts a loss.
For the active epoch, the controller begins no such seal. It checks that when it applies the Begin, because the same command can adopt a removal. For a pending move the
new owner checks it, because the controller need not know of the move. `--lost` also needs `--force` while the map lacks partitions, since nothing shows what the node holds.

It costs one case: both replicas are really lost, and the controller loses those declarations before the partition is repaired. That now needs `accept-loss`.

The scenarios `removed-replicas` and `removed-pending-members` cover it.
