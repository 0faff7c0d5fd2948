# What epochkv takes from PacificA and Vertical Paxos

This entry rests on summaries of the two papers, so it quotes neither and repeats none of their
measurements. Where it names a mutant, `spec/run trace partition MUTANT_...` prints the
counterexample; `spec/checks.txt` has the bounds to pass with it.

## The problem

A cluster has hundreds of partitions with three copies each. Three requirements pull in different
directions: one slow disk must not delay writes, a failover must finish within 10 seconds, and a
paused owner must never give a wrong answer, whatever its clock says.

## Options

| | Acknowledgements per write | Copies that a new owner reads | One slow copy | Who picks the owner |
|---|---|---|---|---|
| A Raft group per partition | 2 of 3 | votes from 2 of 3 | no delay | each group, by timeout |
| PacificA | 3 of 3 | 1 | delays every write until it is removed | a central service |
| Vertical Paxos I | any write quorum | a read quorum of every unfinished configuration | no delay with 2 of 3 | a central service |
| Vertical Paxos II | any write quorum | a read quorum of the one active configuration | no delay with 2 of 3 | a central service |

We chose PacificA's structure with the reconfiguration of Vertical Paxos II and quorums of two.
The choice was reasoned, not benchmarked.

Raft per partition has the same quorums, but leaves us with three mechanisms (elections,
membership changes, and something of our own for splits), and with hundreds of independent
elections when a rack fails. We need a controller for placement anyway. Letting it number the
epochs turns failover, handover, repair, move and split into one procedure to implement and check.

## From PacificA

- **Consensus for configuration only.** The controller runs Raft and stores who owns what. Data
  flows from an owner to its replicas and never through the controller, so reads and writes
  continue while the controller is down.
- **A new owner settles the log before it serves.** It keeps entries whose fate it cannot know and
  overwrites conflicting suffixes on the replicas.
- **A new member copies first and counts later.** The slow part of a move happens while the old
  epoch still serves.

We left out two things. Waiting for all three copies makes every write as slow as the slowest
disk. Reads under a time-based lease are correct only while the owner's clock runs, and a frozen
virtual machine breaks that; our owner asks one replica instead, at the price of a round trip.

## From Vertical Paxos II

- **Begun and active are different states.** The controller hands out an epoch number first, and
  activates the epoch after its owner has replicated the log. However many attempts fail in
  between, the next one reads only the active epoch's members. Variant I serves sooner, but each
  failed attempt adds a configuration that later owners must read.
- **Activation is conditional.** Only the latest begun epoch may activate
  (`MUTANT_SKIP_ACTIVATION_CHECK`).
- **The members enforce the fence.** A number in the controller stops nobody, because the old owner
  and one uninformed replica are still a quorum. The seal collects a promise and a log position in
  the same reply.

The cost of variant II is that writes wait during the transfer. Learners keep that transfer short.

## What two of three costs

With three of three, any survivor has every acknowledged write. Giving that up forces these rules:

| Rule | What happens without it | Mutant |
|---|---|---|
| A seal needs two replies, or the serving owner's | The one replica asked is the one that missed the write | `MUTANT_SEAL_WITH_ONE_REPLY` |
| The epoch-start entry is on two members before activation | The adopted log has a single copy | `MUTANT_ACTIVATE_WITH_ONE_COPY` |
| A replica checks its promise before it confirms a read | The old owner answers after its successor is active | `MUTANT_READ_SKIPS_REPLICA_PROMISE` |

## What we added

Both protocols assume that a disk keeps what it acknowledged. We allow one copy to come back old or
empty. Such a node has forgotten entries and promises, and cannot know that it has. It gets its
promises back from the controller, which issued every epoch that it could have promised
(`MUTANT_RESTORE_ACTIVE_EPOCH`), and it is not counted until an owner has caught it up
(`MUTANT_SEAL_COUNTS_RECOVERING`). The controller has nobody above it to ask, and needs
[a rule of its own](controller-old-disk-rule.md).
