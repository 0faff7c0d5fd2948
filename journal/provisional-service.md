# Serving without an activation

## The problem

If the controller lost its majority between the seal and the activation of a move, handover or split, that partition served nobody until it returned.
The window is tens of milliseconds, but the cost is the whole outage. The nodes cannot tell which of these the controller committed last:

1. only the begin of the new epoch;
2. its activation too, of which some node may have heard;
3. the begin of a later epoch, whose owner may be sealing.

## Wrong guess: that it could not be fixed

We rejected these remedies, and concluded that only Vertical Paxos I would do.

| Remedy | Why it is unsafe |
|---|---|
| The old owner resumes after a timeout | In case 2 the new owner may serve. If the members take back their promises, two owners commit. |
| The new owner serves once it is prepared | In case 3 the later seal reads the *active* epoch's members. Let A own ABC, and let D prepare BCD and commit a write on B and D. The replies of A and C complete that seal, and so does A's alone. The write is lost. |
| The same, only if the members stay | A's reply alone still completes the seal, and lacks a write on B and C. |
| The same, only if the owner stays too, as in a split | We found no lost write. But in case 2 some members have forked and drop the parent's messages, and no client has a route with the new epoch. It needs a new protocol state, and it helps no move. |
| All participants agree to abort | They would have to revoke a report from which the controller may already have activated. That is a second consensus on epochs. |

## First attempt: narrowing it

The [independent audit](independent-audit.md) hit this gap. It killed three of five members within 170 ms, the leader last. 96 ms after the first reset, the leader began two
handovers to balance owners. One was never activated, and its partition refused requests for the 30 s of the outage. The failures did not cause the handovers: an
operator's move had just taken a partition from one node, and the next planning round evened that out. But the leader had seen two resets and ignored them.

It now [postpones planned changes](../docs/internals/controller.md#planned-changes-during-failures) for 2 s after an election or a voter's failure. That only delays a proposal, so it touches no safety rule.
The simulator's `staggered-outage` fails without it. We rejected two alternatives:

- No planned change with a bare majority. A group of three with one member down would never repair or drain.
- A new delay for every failure. A member in a restart loop would block repairs, so a member's failure counts only after it has worked for 10 s.

The gap remained for a change that began before the leader noticed the first failure, for a last member that fails more than 2 s after the previous one, and for the handovers of a stopping node.
A fault that aims at it, a stream of changes and then a sudden outage, gave 811 violations in four outages at 5d39168.

## The options

Each remedy above assumed that the new owner uses the quorum of one epoch. Call the active epoch E and the prepared one T.

| Option | Cost |
|---|---|
| Vertical Paxos I: a later epoch seals both E and T | The controller records T when it supersedes it, and every sealer obeys that. An older binary in either role would lose writes, so it needs a new format and allows no rollback. A failover needs two quorums. |
| T's owner logs an entry that activates T, and a sealer that finds it starts again | The same for old nodes. The entry must survive snapshots and lost disks. |
| **T's owner satisfies every seal of both epochs** | Provisional service needs more nodes. Seals, the controller and the formats stay as they are. |

We chose the third, because all of the new rule is in the one process that uses it. A seal is two current members, or the owner alone.
So a commit or a read confirmation needs two members of T, two of E, and E's owner. In cases 1 and 3 the next seal reads E, and in case 2 it reads T.
Either way it meets a node that has each commit and refuses further ones, and T's entries have the highest position. A member that T drops follows
T's log like a learner, which older binaries do too. [The model](../spec/README.md) has a counterexample for each of the three sets, for commits and for reads.

The owner waits 250 ms first. Serving at once would save the controller's round trip in every change, but each change would then involve the departing
member, and each split would redirect its clients twice. With the timeout a normal change sends no new message. It only keeps its log until the activation.
Read leases are not taken meanwhile, because one replica's grant does not block every seal.

## Routes were the larger part

The quorum rule passed its first 6,000 random seeds. Every failure of the new scenario `outage-in-change` was a client that could not find the owner.

| Failure | Fix |
|---|---|
| Only the new owner knows that it serves | A node that has nothing newer to tell a client asks the partition's participants. They pass on the controller's own record, so a real activation spreads too. |
| A former member held each forwarded request for 500 ms, because it kept its copy but no longer monitored the owner | Only participants hold requests. |
| Only a node without a copy had heard of a split's activation. Its clients named children that no member knew (2 of 1,000 seeds). | A query that shows a newer route is answered by a query. While the controller is silent, nodes offer its last changes to their participants. A client's word is not evidence: it could force a fork. |
| A node learned one child, dropped the parent, and had no route for the other (2 of 2,000 seeds) | Siblings travel in one message. A review found the same in the controller's answers to queries (`split-known-to-outsider`, 19 of 30 seeds). |

An owner that served a split's parent first resigned at the fork, because a child must not evaluate conditions before its inherited entries are applied.
That cost a failover. It now keeps its role, and holds requests until those entries have committed.

## What a review found

The lease clock ran whenever the owner reached one replica. A provisional owner without the previous owner therefore committed no renewal, but counted that time,
and expired the leases when the quorum returned. `HasQuorum` now uses the commit rule, and `provisional-without-quorum` fails without that. 18,000 random seeds had not shown it.

## What remains

A failover needs the controller, and so does a change whose previous owner fails or exits before the controller returns, or whose
successor the controller had already begun.
The postponement stays, since a partition that serves provisionally depends on two nodes instead of one.
