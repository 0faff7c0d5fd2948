# A new controller group, and a registry that the nodes can rebuild

## Problem

Release 0.3.0 had three answers to a controller that had lost data, and none was complete.

- With two empty disks, the members went on from the survivor's log, and stored where it had ended. Partitions were "unverified" until reports cleared them.
- With three empty disks, there was no way back except a backup.
- With old images, nothing noticed.

In each case the registry was damaged too. A node's ID was its position in the registry, so a stopped node's ID passed to the next new one
(`TestNodeIDOfAStoppedNodeIsNotReusedAfterAMajorityLoss`). An incarnation was a Raft index, so it could be issued twice. A running node whose registration was lost
had its reports discarded until someone restarted it.

[Epoch records](epoch-records.md) make a rollback harmless to partitions, and rebuild the map. This entry covers the rest. Only the chosen designs were built;
the others were rejected on paper, so there are no patches.

## The group

| Option | For | Against |
|---|---|---|
| Go on from the survivor's log, as before | No command. It keeps what only the controller knew. | A lost disk that returns has other commits at the same indexes. Below cluster version 4 nothing makes the rollback harmless. It does not cover three disks. |
| The command collects all nodes' records, and puts them into the genesis | The new group starts complete. | Every log record repeats the genesis, which would be some 60 KB for 1,000 nodes. Old images need adoption in normal operation anyway. |
| **The new group starts empty, and adopts** | An empty state is the longest possible rollback, so there is one mechanism, and every recovery tests it. | The survivor's state is discarded. |

The genesis needs only the cluster ID, the number of roots, the cluster version and whether there is a restore. Nodes put those into each message to the controller,
which they keep sending, so the command needs no list of nodes and works for nodes that cannot register.

A generation in the genesis separates the groups. Its step is random, so that two recoveries that do not see each other still have an order.

I first wanted the new leader to wait until every known node had reported. That would only guard against a node that was declared lost and runs again, which the declaration
already excludes, and it would turn one dead node into a stop of all failovers.

A repeated command cannot be told from a first one on a cluster that was recovered long ago. Both therefore succeed without a change. Only a group from a bootstrap rejects it.
The refusal comes from a leader that a majority has just confirmed: a survivor can believe in its leadership for 1.4 s after the loss.

## Node IDs

The plan was random IDs. A hash of the cluster ID and the name is as unlikely to collide, and does better in one case: a node that loses its disk together with the controller
gets its old ID from an empty registry. With a random ID it would be a stranger, and its partitions would wait for a member that no longer exists.
Names are never reused, so the hash is not either. IDs have 31 bits of hash. Among 1,000 nodes, the chance of any collision is 0.02%, and the second name is then rejected.

One place assumed small IDs: a parked call packed the relaying node into 24 bits, and its incarnation into the other 40. Both now have their own field.

## Revisions and incarnations

| Option | Outcome |
|---|---|
| (generation, index), with a new generation once a node shows a revision that was not issued | It needs the evidence first. A node with an empty disk, whose peers are cut off, gets its previous incarnation again, and passes for the process that made the lost promises. The same events give the same index, so that is likely: `TestIncarnationIsNotRepeatedAlthoughNoNodeShowsTheLoss`. |
| The wall clock as a floor | Ordered without evidence, but one clock in the future makes all later revisions consecutive again. |
| **Each leader skips a random distance, and evidence adds a jump** | A rollback always has a new leader. Numbers are distinct without evidence, and ordered with it. It costs one field in each term's first command. |

The skip has a price: a leader can pass the lost revisions by chance, so "a node knows a higher revision than mine" no longer detects every rollback.
Each kind of record is therefore compared by itself: a copy's revision with its partition's, the node's drain with the registry's, and a digest of the removed nodes.

`safe-to-stop` compares revisions with Raft indexes, and so does that command of 0.3.0. `status` therefore still reports the index.

## What went wrong

- Drains were first ordered by the revision of the node's record. Publishing all records again raises that revision, which would have overwritten the node's own knowledge. They have their own revision now.
- A node keeps the highest challenge that it has received. After a rollback the registry asked for a lower one, and the node never registered. The simulator found it in 1 of 600 runs.
- A placeholder for an unknown member has no address, and a client was sent a route with it. Likewise 1 of 600.
- A follower can apply a commit before a leader with a slow disk does, and tell a node. That looks like a rollback, so a record with a pending proposal is no evidence.
- A retiring node whose drain is adopted before its partitions seems to hold nothing. Its removal now needs a complete map, and a report that is not ahead of it.
- A former group at other addresses went on for good, because the nodes ignored it in silence. They now answer its calls with their generation.
- A member that is restored with its marker can elect a leader of the *same* term as the lost one. Terms then do not show the fork to the member that has the lost commits.

## `safe-to-stop`

It passed for a node that the rolled-back map listed in no partition, without any report from that node. It now needs a new report from each node that is to stop,
and none that is ahead of the map. For a node that does not report, it needs new reports from two members of every partition. Five cases of
`TestSafeToStopCountsDisksThatAreAboutToMatter` failed before.

## Measured

`epochkv verify --scenario controller-loss --short`, five nodes on three cores of a busy machine, with the target partition's owner killed at the loss:
the command returned 2.9 s after the loss of two disks, and 4.4 s after that of all three. Two of those seconds are the confirmation of the loss.
The longest of 5,860 requests waited 4.3 s, none failed, no lease was lost, and the history had no violation. With old images (`controller-rollback`) the longest waited 0.2 s.

The leader's work has grown. `BenchmarkScale` before the division of the package and after this change, with the epoch records, in two runs each on a busy machine:

| Phase | Leader's time before | After | Bytes sent before | After |
|---|---|---|---|---|
| Failover of a rack, 1,000 nodes | 108 and 111 ms | 149 ms twice | 269 KB | 485 KB |
| Its repair | 1.5 and 1.7 s | 2.1 and 2.3 s | 4.2 MB | 7.7 MB |

A node ID now takes five bytes and a revision about as many, and a lookup of a node is one in a map. I did not separate those costs from that of the records in each report.

## Limits

- Below cluster version 4, a majority of empty disks now needs a backup. Release 0.3.0 went on, with the faults above.
- A node with an empty disk can get a lower incarnation than a lost one if no peer reports within 2 s. So can one whose last registration never reached its disk. It [exits](bugs/lost-incarnation-supersedes-a-node.md) when it meets a peer that knows the lost one, and its next start succeeds once that peer has reported.
- A drain from before cluster version 4 is stored only after the node's record has changed once.
