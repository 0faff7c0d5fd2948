# Exhaustive search of small models

## The problem

The replication rules fail only when a fault lands between two particular messages. Random
schedules can miss such a window, and several of our rules had only been argued on paper: adoption in
pieces, catch-up by index, promises restored on demand, splits without lineage, and two live
processes with one node ID. We wanted a result of the form "no execution within these bounds".

## Options

| Option | For | Against |
|---|---|---|
| Random simulation of the Go code | Tests what ships | Cannot show absence |
| TLA+ with TLC | Sets and symmetry are built in | Needs a JVM in CI; not tried |
| Spin with message channels | Resembles the code | Every ordering of a queue is a separate state; not tried |
| **Spin without channels** | One Debian package; 150,000 to 400,000 states a second on one core | The abstractions need an argument |

`spec/README.md` has the abstractions, bounds and state counts. Two choices keep the search small.
A log is a bit mask over the entries that can exist, so it fits in one byte and log order is integer
order. And no message is stored: whatever an owner could have sent stays deliverable for ever.

Features are searched in separate configurations, because the cost multiplies. Before provisional service, two epoch
changes and one restart had 1.2 million states; allowing a split gave 4.5 million, and a second
restart then gave 47 million. Restarts are the expensive part: three epoch changes without one took
only 0.56 million. Moves with two changes and a restart did not finish: we stopped at 107 million states.

Three reductions went in together, so we have only their combined gain: invariants are evaluated once
per state and not after every transition, fields that will not be read again are cleared, and the first
change tries only one of two interchangeable replicas as owner. The base search fell from 2.49
million states in 8.6 s to 1.23 million in 3.6 s.

## What it found

**Ignoring lower incarnations does not make a second process safe.** Let A own the partition, with
replicas B and C, and let B2 start under B's ID while B still runs. There are three more ways to get
two disjoint quorums:

| Execution | Rule that prevents it | Mutant |
|---|---|---|
| A catches B2 up and commits with it. C has never heard of B2, and seals with B. | An owner knows each member's incarnation as of its Begin, or later | `MUTANT_BEGIN_OMITS_INCARNATIONS` |
| B2 starts from a copy of the directory, accepts B's marker and stays current. A commits with B while B2 seals with C. | A marker is invalid for any other process while its writer lives | `MUTANT_CLONE_USES_MARKER` |
| The second process is A2. A catches it up, then commits with B while A2 seals with C. | An owner exchanges no messages with its own node ID | `MUTANT_OWNER_ADDRESSES_OWN_CLONE` |

We predicted the first two while writing the model. The third appeared in the configuration that we
believed correct. With all three rules, safety does not depend on the first process ever exiting.

**The controller's rule needed a fence**, even in a group of three:
see [its entry](controller-old-disk-rule.md).

**A split needs no lineage.** Seen from one child, a fork changes nothing but the name on the
messages, and a member that drops the parent's messages looks like a lossy network. A lagging member
is therefore repaired like any other. What matters is that the fork changes neither the log nor the
current flag. `WITNESS_DIVERGENT_FORK` shows that the search reaches the case that worried us: the
split's owner has stopped, a later epoch has begun, and a member forks with a conflicting suffix.

**Adoption in pieces and catch-up by index** gave no violation. A new owner must not clear its log
before it fetches, since it may be one of the two holders of a commit (`MUTANT_ADOPT_REPLACES_LOG`).

## Adding provisional service

[Provisional service](provisional-service.md) replaced the rule that only an active epoch serves. It is part of every
configuration, because it changes what each invariant means: an epoch now becomes old when a later one serves, which can be
before any activation. The owner learns of its activation in a separate step, and the search found no violation.

| Configuration | States before | States after |
|---|---|---|
| Three changes, one restart | 41 million | 107 million |
| A split, two changes, two restarts | 47 million | 122 million |
| Moves, two changes | 4.2 million | 18.3 million |
| The same, if the first change drops only one of two interchangeable replicas | | 13.8 million |

**A read now needs several confirmations**, which arrive at different times, so a check of one state could miss a stale read.
The invariant therefore counts recovering copies too. The set of nodes that could confirm then only shrinks once an epoch is old.

**An old rule gained a second purpose.** Let A own the partition, and let A2 start under its ID. A provisional commit can now use A2
as the previous owner, while A alone completes a later seal. Only the sealer's knowledge of A2, as of its Begin, prevents that.
No mutant isolates this execution, because removing that rule fails without provisional service too.

**Skipping the previous owner in reads has no counterexample on three nodes.** A later epoch needs two of the same three to serve,
and then no two confirm the old one. With a fourth node, the previous owner and the newcomer serve without either replica.

Mutants usually violate an invariant about logs before any client could notice. So we ran the new ones again with only the
assertions on commits and reads, and read the traces. One then passed: waiving the previous owner when it was declared lost. No later
seal asks a lost node either, so only our invariant was too strong. We dropped that mutant; the code waives nothing.

## What went wrong

- **A declaration of loss that took effect too early.** Our first model let a running seal use it. A damaged member replied, was
  repaired by a later epoch, and its stale reply then completed the seal without the third member. The code fixes the lost nodes at
  Begin, which excludes that, and now so does the model.
- **A counterexample that could not happen.** The first controller model counted acknowledgements for
  a leader that had already restarted. That is harmless when the search passes, but a mutant
  then "fails" for a false reason. We noticed only by reading the trace, and now count at live leaders only.
- **"errors: 0" from an unfinished search.** Spin prints that line after it hits its memory limit too.
  We took two such runs for passes until a rerun reported 47 million states instead of 33 million.
  `spec/run` treats an incomplete search as a failure.
- **State compression did not help.** With `-DCOLLAPSE`, 33 million states filled 6 GB; without it, 47
  million fit in 8 GB. Nearly all of our state is global, and Spin compresses the globals as one unit.
- **A mutant that passed.** Activating without waiting for a new member lost no data within our bounds.
  What it breaks is availability: one empty disk later, two members have no copy and no seal can
  complete. We added that as an invariant.
- **Bounds too small for a mutant.** With five members and two terms, removing the fence or the position
  floor goes unnoticed, since the fence uses up a term. Those two mutants run with three members and three terms.
