# Epoch records: the members make a rollback of the controller harmless

## Problem

The epoch change was Vertical Paxos: its safety rested on the controller's compare-and-swap. Release 0.3.0 tried to notice when the
controller had lost changes, and then froze partitions or waited for every node. Each fix in `bugs/` added a rule, and four
expected failures remained. Old disk images with their markers equal a crash, so no local test can notice them, and former members
then served beside the owner. Where the loss was noticed, intact copies needed `accept-loss`.

## Decision

Each member stores the latest activated epoch that it knows, and the epochs whose seal it has answered since.
[architecture.md](../docs/internals/architecture.md#a-controller-that-has-lost-changes) has the four rules. The idea is that of Matchmaker Paxos, with the
previous members as the matchmakers. The record is part of the promise's write, so no change gains a round, and reads and writes are untouched.

**Argument.** Call the active epoch that a seal names its basis. Claim: if X < Y both complete their seals, and Y's basis is below X, then Y
seals two members of X. If the bases are equal, the two seals share a member. It answered X first, so it reports X as pending, or a later
activation, which stalls Y. If the bases differ, the higher one is itself an epoch that completed its seal below both. By induction the epoch with the lower
basis has sealed two of its members, and again the seals share one. The same member makes an epoch number unique. The rest is Paxos.

## Options

| Option | Why not |
|---|---|
| Keep detecting: wait for every node's report after each controller restart | One dead node then blocks every failover. Waiting for fewer can miss the change. |
| A write-once successor record, stored by two previous members after the activation, which the controller adopts from any member | A round more for each move and split. A repair's previous epoch has only two live members, so the owner's death just after the activation would stop the partition. A record on one member is not chosen yet: another epoch can go on with the two others, and adopting the record then loses its writes. |
| Exclusions stored by the members | They add nothing. With two replies and intact disks, a seal is correct whatever the exclusion says. With an old disk, the state "one current copy, one recovering, one absent" can hide an epoch of the two others, whoever stores the exclusion. |
| A record for splits | The protocol runs for each hash, so a fork is safe at any time. The controller adopts a split from any report that names a child. |
| A random nonce in each epoch | Number, owner, incarnation and members identify it, and the controller stays deterministic. |
| Writing the records only at cluster version 4 | A node writes its checkpoint before it learns the version, and would drop them at each start. Release 0.3.0 skips the field, so they are always written. Only the controller's command needs version 4. |

None of these was built: each fell to the counterexample in its row.

## What it costs

- **An owner without both replicas no longer repairs itself.** It used to seal alone and take in a new member. Its two former replicas know nothing of that.
  If they return to a controller that has lost the repair, while the owner is cut off, they see exactly a failover from a dead owner, which must succeed.
  I tried to keep the repair for a leader that has heard from two members in its own term. That shows that no earlier change is missing, but does nothing about
  a rollback that follows. So the partition now waits for one replica, or for the operator to declare both lost. `chooseRepairEpoch` is deleted.
- **A move that is superseded after its seal needs a quorum of both member sets,** until the next activation. Any single failure leaves one. Two failures
  within the milliseconds of the change, such as of the owner and the learner, can now make the partition wait. `status` names the node.
- A seal by the owner or by an exclusion waits for a second reply. The epoch-start entry needed that member's disk anyway.
- A partition's first epoch seals its own members, and each report of a copy grows by about 25 bytes.

## Wrong guesses

- I first let any two replies satisfy a pending epoch. `OLD_DISK` found a counterexample: the new member loses its disk and answers as the second reply,
  and a later rollback activates the superseded move. It now takes two current copies, or all.
- That rule stopped a partition after one failure, which I saw only when I traced the controller: the owner dies in a move, the controller abandons the plan,
  and the learner deletes the copy that the next seal needs. No copy is now deleted while its partition has a target.
- I expected a mutant that ignores the pending epochs of a pending epoch's members to fail. It passes with three epochs, because those members know the later activation.
  The code follows the whole chain, as the argument needs.
- The first model gave every epoch a write and an activation, and passed 14 million states on five nodes without an end. Checking each seal when it completes, instead of when its epoch
  serves, is stronger, and needs neither for the last epoch: with two epochs, 2,615,200 states became 4,974.

## What the simulator found

`random-rollbacks` rolls back a majority of the controller amid changes and faults. No run has given a wrong answer, but four things stopped progress.

- **A forked controller member.** When the members that return with their markers elect a leader, the one that was not restored has applied entries that the
  leader lacks. Raft exchanged appends and snapshots with it without pause, and a run did not end within 200 s of real time. The first fix made that member
  exit, and left the operator to empty its disk. It now discards its log and recovers like a member with an old disk (`internal/controller/fork.go`). It does not count as
  having lost data, or two such members would need `controller recover`. Both histories can have the same term, so heartbeats also carry a hash of the
  leaders' random revision skips. The revision alone is not enough, because a later skip makes it equal again.
- **A superseded first placement.** The leader compared the pending epochs with the target instead of the absent active epoch, and so sent the owner no address for
  their members. 2 of 3,000 seeds of `random` never activated a partition.
- **A lost split that only other nodes knew.** A node cannot take a parent's route back, so it served no client for that range. It now reports the split, and the
  controller adopts it. If every such node restarts first, a client that has cached the children's routes still gets no answer for them until it restarts, or the partition is split.
- **Nodes that did not register again,** in 4 of 2,000 seeds. That ended with the fix for a node that is challenged with an incarnation which the controller then loses.

The first version of the scenario seldom reached the new rules, since any node that knows the change reports it within milliseconds. Choosing the
outdated nodes among one partition's members, and often hiding all others, raised the seals that met a later activation from 9 to 71 in 1,000 runs.

## Not covered

A change has three witnesses: the controller, and two members. If the controller and one of them both forget it, the restarted member restores an outdated
promise, and can form a quorum with the third member. Closing that needs a restarted member to hear from both others, which would undo
[exclusions](absent-member.md), and stop a partition at every reboot beside an absent node.
[A later review](controller-faults.md) found two more ways to lose a witness: its removal, and the new disk of a former member.

**Why no rule covers all of it.** Let B own an epoch with the replica C, while the third member A is absent and [excluded](absent-member.md). Compare two histories.

1. B reboots, and the controller restarts. Nothing else has happened.
2. A returns, and C is cut off. A and B seal the epoch, the partition moves to A, D and E, and writes are acknowledged there. Then B's disk and the controller's disks return to
   their states of history 1. C reaches them again, and A, D and E do not.

B, C and the controller have the same disks, and receive the same messages, in both. So they serve in both or in neither. If they serve, history 2 has two owners and loses writes.
If they do not, every reboot beside an absent node stops a partition that has two intact copies. A marker tells a crash from an old disk, but no marker survives a reboot.
The other witnesses are A, and nodes that none of the three has heard of, so asking them means waiting for absent nodes. We chose to serve.
This is an argument. The search that is now `MUTANT_NO_DOUBT` shows only that these rules fail under both faults.
[The doubt](doubt.md) later reversed that choice, for a controller that cannot prove its history.

It does not cover the two other triggers. A node that left under release 0.3.0 has no record, because that release wrote none, and no later code can create it.
A former member with an *empty* disk could be stopped by giving each disk its own ID, [at the cost of the replacement of disks](bugs/emptied-former-member-joins-a-former-owner.md).
That was not built, and would still leave its old image.

## Measurements

The simulator's time until the next activation, with 0.5 ms messages and 1 ms disks, over 150 seeds. A handover and a move count from their Begin.

| Change | 0.3.0: median, maximum | With records |
|---|---|---|
| The owner is killed | 9.8 ms, 18.5 ms | 9.9 ms, 20.7 ms |
| The owner loses power | 505 ms, 521 ms | 505 ms, 521 ms |
| Handover | 6.2 ms, 14.6 ms | 6.2 ms, 15.7 ms |
| Move | 6.5 ms, 18.2 ms | 6.6 ms, 16.6 ms |
| The owner reboots beside an excluded replica | 23.7 ms, 41.5 ms | 24.6 ms, 53.1 ms |

The cost of the larger reports to the controller's leader was not measured.
