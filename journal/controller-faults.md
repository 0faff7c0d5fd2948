# Losing and rolling back the controller on real processes

## Question

[Epoch records](epoch-records.md) and [`controller recover`](controller-recovery.md) were tested with their own scenarios. This check was written from the manual, and
then from a review of the seal against its model. It asks whether any loss of controller disks gives a wrong answer, or keeps intact copies from serving.

## Method

[The driver](controller-faults/driver.patch) runs six nodes and three or five members on loopback, and makes cuts with nft. `audit record` is the load: conditional writes,
transactions, leases, locks and watches through every interface but Python. The driver also writes new keys with the command, and lists them at the end.
With TLS there are only those keys. An old image is a copy of a paused member's directory, with or without its marker.

It does see the faults. On release 0.3.0, former members denied acknowledged writes, 22 keys were lost, and `safe-to-stop` passed for a node whose fellow member was down.

## Results

The 29 complete runs had 546,464 recorded operations, 2,660 further keys, 686 moves and 203 splits. A majority of the disks was emptied 39 times, and replaced by old images 55 times,
35 of them with markers. No answer was wrong, no key was missing, no process exited, and every run ended healthy. Two to five clusters shared three cores of a busy machine.

| Episode | Count |
|---|---|
| Two or three empty disks, or three old ones, after moves and splits, with no other fault | 12 |
| Empty disks amid changes, with up to four nodes killed, rebooted, paused or cut off. `recover` is also interrupted or run three times at once, and a former member returns. | 17 |
| One to three rollbacks to any earlier image, amid changes and the same node faults | 17 |
| Two former members return while all others are paused or cut off | 8 |
| A node loses its disk with the controller, and returns empty or is declared lost | 7 |
| The loss of a new node, a drain and a removal, after which another node joins | 3 |
| Two groups are recovered at different addresses, each with half of the nodes | 3 |
| A rollback to an image of 0.3.0, after the upgrade, with one node down | 2 |
| A restore's lease delay of 35 s, through a rollback, a recovery and restarts of nodes | 2; the first lease came after 49 and 52 s |
| `safe-to-stop` before the rollback shows, also for a node that the old map lists in no partition | 5; it passed for no node with an absent fellow member |
| Both replicas of an isolated owner are removed, after the fix below | 4 |

With no other fault, `recover` took 2.6 to 3.4 s in the two runs with all four such episodes, and no request failed. With 4,096 partitions it took 8.8 s, and 15 requests failed.
It was rejected on a healthy cluster, and for a client's certificate.

The check has no list of faults, so it counted waits and failures where nodes were down on purpose, and those say nothing. In the first two runs it also applied its bounds on expiry
during outages, and reported three grants to waiters whose TTL had been suspended. `partition list` can show an earlier epoch for a moment after a rollback. It never showed two owners for one.

**Failovers.** With an intact controller, one node failed amid moves and splits, three times for each fault. These are the times until a list of all partitions returned.

| Fault | 0.3.0 | Now |
|---|---|---|
| Kill | 0.06 to 0.11 s | 0.12 to 0.25 s |
| Reboot | 0.06 to 0.38 s | 0.12 to 0.14 s |
| Pause | 0.54 to 0.59 s | 0.53 to 0.61 s |
| Cut | 0.55 to 0.58 s | 0.55 to 0.60 s |

None got stuck. The two runs were not alternated, and the machine's load differed by more than the times do.

## What it found

The random runs found no wrong answer. Both came from asking where the code counts fewer than two members that remember a change.

- [Adopted removals let a former member seal alone](bugs/adopted-removals-let-one-member-seal.md). It lost 19 to 27 keys in each of 4 runs, and is fixed.
- [A former member with a new disk joins a former owner](bugs/emptied-former-member-joins-a-former-owner.md). It was fixed later.
- A `recover` that timed out before the group was formed said that the operation goes on. It does not, and the error now says to repeat it.
- Images from before a recovery need another one, although the manual said that old images need no command. `status` names it.

The last two each stopped a first run, which is not among the 29.

My first simulator scenarios for the removals passed, for two wrong reasons. `heal` ends all later cuts too. And a simulated cut only delays messages, so the isolated
owner later received the old controller's news, and deleted its copy. Former members are seldom as outdated in the simulator as a timed-out connection makes them.
[A random version](controller-faults/random-removals.patch) passed 240 seeds, but found the bug in only 1 of 120 without the fix, so the directed scenarios were kept instead.

## The replaced tests

| Test of 0.3.0 | Verdict |
|---|---|
| `TestPartitionWhoseMoveWasLostServesAfterARestart` | Unchanged, but the map now adopted the move before the restart. It also restarts before that now. It fails without adoption. |
| `TestPartitionWhoseFailoverWasLostServesAfterARestart` | It had come to cover only a new group, and covers old images again. It fails without adoption. |
| `TestNodeIDOfAStoppedNodeIsNotReusedAfterAMajorityLoss` | Likewise, and it passed if the added node was rejected. It fails with sequential IDs. |
| `TestFormerMembersDoNotServeAfterARollbackToOldImages` | Unchanged. Its nodes only imitate the rule, and either adoption or the seal's check passes it; it fails without both. The scenario with real nodes also passes without the seal's check, which a script and `random-rollbacks` catch. |
| `TestDirectoryThatIsRestoredWithItsMarkerLosesNoCommit` | Its assertion cannot hold. `restored-controller-marker` has the same fault, checks the history and one owner for each epoch, and fails without adoption. |

The first two use model nodes, so `restart-before-adoption` repeats them with real ones. Three more tests had lost their case with old images, and have it again.
The two mutants of provisional service that lost their scripts still break durability in the simulator. The owner without replicas is a weaker promise than before, not only a weaker test.

The simulator skips its check of promises for a seal's reply without a position. Such a reply always stalls the owner, and every counted reply has a position, so nothing is lost.
After a rollback it skips all checks of messages and disks. Only the new scenarios do that, and the history and the uniqueness of epochs remain, which caught both bugs above. Most were [restored later](checks-at-full-strength.md#the-simulator).

## Not run

Power losses on real disks, collisions of node IDs, `node remove unknown:NUMBER`, a removed name that registers again, a rollback during a rolling upgrade, and the Python client.
