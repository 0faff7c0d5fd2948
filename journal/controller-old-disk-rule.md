# How a controller member rejoins when its disk may be old

## The problem

Raft relies on each member remembering its term, its vote and its log. After a power loss, a member
cannot distinguish its real disk from last week's snapshot of it. If it has forgotten a vote or an
acknowledgement, the controller can issue one epoch twice, and every partition's safety goes with it.

Our first rule had one round: ask every other member for its term and last position, take the
highest of each, and treat that term as already voted in. It has a cost in a group of five. With one
member down, a second that reboots cannot rejoin, and a third reboot leaves no majority, although
four machines are healthy. We wanted to proceed with three of the four reports.

## Options

All were searched with `spec/controller.pml`. State counts are in `spec/README.md`.

| Rule | Result | Mutant |
|---|---|---|
| One round, 3 of 4 reports | Loses a committed entry | `MUTANT_ONE_ROUND` |
| One round, all reports, three members | Loses a committed entry | `MUTANT_ONE_ROUND MEMBER_COUNT=3` |
| Highest term + 1, reporters not fenced | Loses a committed entry (searched with three members) | `MUTANT_NO_FENCE` |
| Fence at the highest term, without + 1 | Loses a committed entry | `MUTANT_NO_TERM_INCREMENT` |
| Fence at highest + 1, the library's pre-vote | Two leaders in one term | `MUTANT_LIBRARY_PRE_VOTE` |
| Fence at highest + 1, strict pre-vote, 2 of 4 reports | Violation | `MUTANT_ONE_REPORT_FEWER` |
| **Fence at highest + 1, strict pre-vote, 3 of 4 reports** | **No violation** | |

We did not model carrying incarnations in votes. The voter's own incarnation cannot help, since the
absent candidate has never heard of the newer one. Every message would have to relay the
incarnations of all members, and a candidate or leader would have to withdraw votes and
acknowledgements that it had counted, which `go.etcd.io/raft` has no call for. Raising the term
discards the same state through a path that the library already has.

## The rule

Let K be the group size minus a majority plus one: 2 of 2 other members in a group of three, and 3
of 4 in a group of five. A member without a valid marker stays out of Raft until it has done this:

1. Read the durable terms of K other members. F is the highest, its own included, plus one.
2. Ask the others to raise their terms to F. Each makes that durable and then reports its last
   position. Wait for K replies; the highest position is the floor.
3. Store term F with a vote for itself, and the floor.

Afterwards it supports no candidate below the floor, itself included. In addition, pre-vote is strict
on all members at all times. A member raises its durable term to t − 1 before it grants a pre-vote
for term t, and a pre-candidate counts only grants for exactly the term that it is asking for.

## Why it works

Call the restarted member R. A candidate in term t had a majority at t − 1 or above, and one of that
majority is among the K reporters. So R voted in no term above F, and step 3 covers F itself
(`MUTANT_NO_VOTE_BLOCK`). R acknowledged entries only to elected leaders, whose terms a reporter
knows, so those terms are below F. After step 2, a commit in such a term needs a reporter that stored
the entry before it was fenced, and the floor covers that entry (`MUTANT_NO_POSITION_FLOOR`).

## Wrong guesses

**"Three reports intersect every majority that R was in."** True, and not enough. It covers
majorities that were complete when R asked. An absent leader can hold R's forgotten acknowledgement,
obtain a third one after R has rejoined, and commit. R and the two remaining members then elect a
leader without the entry. Reading the reporters' state does not prevent this; changing it does.

**"Asking everybody is safe."** It is if a leader's report includes every entry that it has sent.
A leader that sends in parallel with its own fsync reports a durable position below the entry that
R acknowledged, then finishes the fsync and commits on two acknowledgements, one of them forgotten.
We expected this configuration to pass, and ran it only as a baseline. It is why groups of three use
the fence too.

**"Pre-vote keeps a candidate within one term of the majority."** Not the library's. Granting a
pre-vote changes no state, so a member whose vote requests are lost gains a term on every attempt
while the others stay put. No constant added to the highest reported term is then enough. Reading
v3.7.0 showed a second gap: `stepCandidate` counts a delayed grant from the previous attempt, which
widens the distance to two terms (`MUTANT_STALE_PRE_VOTE`).

## Costs and limits

Each restart without a marker costs one election, because the fence deposes the leader. That also
clears the leader's record of how much of the log R has, which a rollback makes too high.

The rule tolerates one old or empty disk at a time. The model rolls back one member, repeatedly; it
does not cover rollbacks of different members in succession.

## Changes of the group

This part first rested on argument, tests, the simulator and an independent model review. `spec/membership.pml` then confirmed it, but for one case.

**A removal that leaves two voters could lose a committed entry.** A change takes effect when it is applied, so the leader and the leaving member could
commit the removal and a later command together, under the old group. If the leader then lost its disk, the third member reported the new group and
lacked the command. Recovery asks a majority of the newest group, which intersects the majorities of the group before; but of two voters it can ask
only one. The same gap allowed two leaders in one term. `TestCommandAfterARemovalSurvivesTheLeadersDisk` reproduced the loss in the code.

| Fix | Verdict |
|---|---|
| Also wait for the removed member's report | Rejected on paper: it has exited. |
| Propose nothing while a change is pending | Rejected on paper: a later leader that has not applied the change commits its entries under the old group. |
| Never send the leaving member its removal | Two leaders in one term (`MUTANT_ASKS_LEAVING_MEMBER`) |
| Do not ask for its vote once the removal is in the log | Loses a committed entry (`MUTANT_REPLICATES_TO_LEAVING_MEMBER`) |
| **Both** | **No violation.** The two remaining voters are needed one entry earlier. Larger groups are unchanged. |

**The floor is lower than the rule's.** It is the highest position among the least advanced reporters that still intersect every majority.
Step 2 allows any such set, so the rule's argument holds unchanged.

**A pending configuration above the floor of the earlier ones is ignored.** That floor covers every entry that has committed under the earlier
configurations, and the fence keeps the old terms from committing more. So a change above it has not committed, no leader has applied it, and no entry
has committed under it. Configurations are visited by ascending version, so the argument repeats for a chain. The review found it sound, but found
that the controller's tests passed without it; `TestUncommittedPromotionSetsNoFloor` does not.

**A learner must not be ahead of every voter.** It cannot campaign, so its position would be a floor that no candidate reaches. Two ways to let it
campaign were rejected on paper. Telling it the commit index fails when no member has durably applied the promotion. Using a configuration as soon as
it is appended would mix two variants of Raft. Holding proposals during a promotion is safe, but misses a new leader's first entry.

Instead a leader delays its appends to a learner until its own write is durable. A delay cannot affect safety. Afterwards each entry on the learner
either is on its leader's disk, or came with a commit index that covers the promotion. If this leader's disk is old too, that is not enough, so it also
[withholds the promotion](bugs/no-leader-after-a-promotion.md) until that has committed.
