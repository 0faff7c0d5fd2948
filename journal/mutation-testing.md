# Planted bugs

A passing simulator shows nothing unless it fails when the code is wrong. `go run ./internal/testing/mutation` plants bugs, one at a time.
The results below are for the first 44. [Provisional service](provisional-service.md) added four, which the simulator and their scripts catch.

## Method

| Option | Verdict |
|---|---|
| Switches in the code | A release binary could have one on, and each is a branch on a hot path. |
| Patch files | They break when a neighboring line changes. |
| One fragment for each change, applied with `go build -overlay` | Chosen. A fragment must occur exactly once in its package, so it may move between files. |

Every bug gets the same sequence of runs: 25 seeds of `random`, one seed of each directed scenario but those that test
scale or load, and so on. The command does not know which scenario suits which bug.

The invariants on messages end a run long before a client sees anything, which would leave the history checker untested. So after
an invariant's catch the search goes on for 300 runs without the invariants, and reports both.

## Result

A client gets a wrong answer from 31 bugs. Invariants alone catch 9, and scripts alone 3. The 29 bugs that name a script fail its
harness's invariants, with the recorded output ignored. The command takes 6.6 minutes of processor time.
Run numbers shift with any change to the code's timing.

```
BUG                             SIMULATOR: PROMISE                               SIMULATOR: INVARIANT                             SCRIPT
acknowledge-on-one-copy         watches (run 2: random, seed 2)                  commit quorum (run 1: random, seed 1)            index reused
skip-fsync                      versions (run 9: random, seed 9)                 unique epochs (run 4: random, seed 4)
acknowledge-before-fsync        durability (run 30: old-disk, seed 1)            state hash (run 30: old-disk, seed 1)
commit-counts-recovering        -                                                commit quorum (run 7: random, seed 7)
read-counts-recovering          -                                                confirmation (run 2: random, seed 2)
skip-read-confirmation          epochs (run 26: owner-pause, seed 1)             -                                                stale answer
failed-condition-unconfirmed    epochs (run 44: idle-owner, seed 1)              -                                                stale answer
read-skips-replica-promise      epochs (run 26: owner-pause, seed 1)             -                                                stale answer
read-skips-owner-promise        epochs (run 14: random, seed 14)                 ownership (run 1: random, seed 1)                stale answer
read-skips-commit-wait          linearizability (run 259: random, seed 129)      -                                                write lost
seal-with-one-reply             linearizability (run 11: random, seed 11)        state hash (run 11: random, seed 11)             index reused
seal-counts-recovering          watches (run 65: random, seed 39)                state hash (run 7: random, seed 7)               index reused
seal-trusts-restarted-owner     durability (run 31: accepted-loss, seed 1)       -                                                index reused
promote-without-adopting        watches (run 2: random, seed 2)                  state hash (run 2: random, seed 2)               index reused
fetch-unverified                watches (run 65: random, seed 39)                state hash (run 65: random, seed 39)             index reused
owner-skips-own-promise         -                                                state hash (run 15: random, seed 15)             index reused
activate-with-one-copy          -                                                commit quorum (run 2: random, seed 2)            old write appeared
declared-lost-node-counts       -                                                -                                                index reused
activate-superseded-epoch       -                                                activation (run 14: random, seed 14)
resume-epoch-after-restart      linearizability (run 123: random, seed 71)       ownership (run 2: random, seed 2)                write lost
skip-promise-restoration        durability (run 46: forgotten-seal, seed 1)      kept promise (run 46: forgotten-seal, seed 1)    index reused
restore-only-existing-copies    durability (run 46: forgotten-seal, seed 1)      kept promise (run 46: forgotten-seal, seed 1)    index reused
restore-only-members            -                                                -                                                stale answer
catch-up-ignores-incarnation    durability (run 49: delayed-appends, seed 1)     state hash (run 49: delayed-appends, seed 1)     index reused
catch-up-by-index-only          -                                                -                                                write lost
snapshot-discards-suffix        durability (run 50: duplicate-snapshot, seed 1)  state hash (run 50: duplicate-snapshot, seed 1)  index reused
trust-any-marker                durability (run 30: old-disk, seed 1)            state hash (run 18: random, seed 18)             index reused
marker-by-position-only         durability (run 48: low-marker, seed 1)          state hash (run 48: low-marker, seed 1)          index reused
marker-skips-owner-sync         durability (run 183: old-disk, seed 4)           -                                                index reused
recovering-state-not-durable    durability (run 45: double-restart, seed 1)      state hash (run 45: double-restart, seed 1)      index reused
controller-skips-old-disk-rule  -                                                unique epochs (run 32: controller-disk, seed 1)
skip-new-member-wait            -                                                activation (run 53: random, seed 27)             permanently unavailable
former-member-deletes-early     -                                                deletion (run 7: random, seed 7)
delete-drops-promise            epochs (run 47: former-member, seed 1)           -                                                stale answer
delete-ignores-epoch            -                                                deletion (run 116: random, seed 64)              permanently unavailable
replay-consumes-shared-record   -                                                kept copy (run 7: random, seed 7)
split-drops-outcomes            linearizability (run 12: random, seed 12)        state hash (run 4: random, seed 4)
child-restarts-versions         versions (run 37: lost-reply, seed 1)            -                                                version reused
split-drops-watch-history       watches (run 40: slow-watcher, seed 1)           -
forget-request-outcomes         watches (run 1: random, seed 1)                  -
expire-early                    leases (run 38: isolated-holder, seed 1)         -
watch-skips-event               watches (run 1: random, seed 1)                  -
lock-granted-to-expired-waiter  leases (run 51: expired-ticket, seed 1)          -
waiter-trusts-expired-grant     leases (run 141: paused-waiter, seed 3)          -
```

## Missed at first

The first search had 1,000 runs for each bug. Random faults found every bug that needs one or two faults, and almost none that
needs three in a given order.

| Bug | Why it was missed | Now |
|---|---|---|
| `failed-condition-unconfirmed` | Responses leave in order, and an honest read that waited for its confirmation held the stale answer back. | `idle-owner` |
| `skip-promise-restoration`, `restore-only-existing-copies` | A node promises the active epoch anyway. The disk must be lost between a seal and its activation, and the old owner must then reach that node. | `forgotten-seal` |
| `delete-drops-promise` | The old owner must miss three epochs. Simulated TCP delivered their messages to it when the cut ended. | `former-member`, on datagrams |
| `marker-by-position-only` | It takes two disk losses on one node, and random faults wait for the repair of the first. | `low-marker` |
| `catch-up-ignores-incarnation`, `snapshot-discards-suffix` | A message must arrive after a disk loss or later writes, while the quorum also changes. | `delayed-appends`, `duplicate-snapshot` |
| `lock-granted-to-expired-waiter` | A waiter renews before it holds, so the grant only delays the next waiter. | `expired-ticket` |
| `recovering-state-not-durable` | Caught in run 179, and then not in 600 after an unrelated change. The next promise logs the right state. | `double-restart` |
| `activate-superseded-epoch`, `former-member-deletes-early` | No check existed. Seals ask only the active epoch's members, so an early deletion costs redundancy, never an answer. | Two invariants. The one on deletions then found a real bug; see [bugs-found.md](bugs-found.md). |

Three bugs have only a script. None is proven unreachable in the simulator; each needs more than its faults produce.

| Bug | Why |
|---|---|
| `declared-lost-node-counts` | Nodes also drop all messages of a removed peer, and the map that begins the epoch tells them of the removal. The script withholds that. |
| `restore-only-members` | The controller replaces a missing owner before it moves another member. The map then lacks that owner's address, so the former member cannot answer it. |
| `catch-up-by-index-only` | The owner must fail within the round trip between a probe and the entries that follow it. |

## What went wrong

- One search credited 19 bugs to the same run, which the unmodified code failed too: a new overload refusal was taken for a stale
  answer. Only the run of the unmodified code showed it.
- Eleven bugs got past their scripts at first. Mostly the schedule was slightly off, or a second rule stopped the damage: a replica that
  knows an entry to be committed refuses to truncate it, and the reply of a live old owner completes a seal with the right log.
  A script proves something only once its bug has been planted.
- A bug that loses a committed write often leaves a copy unable to catch up, and that timeout ended the run before the history was
  checked. The new scenarios compare the read with the write at once.
- `watch-skips-event` first skipped so many events that most runs ended in a timeout. It now skips one only if another follows.
- Without its old-disk rule the controller once kept a run busy for five minutes. A run now has a timeout.
- `renewed-grant-times-out` was missed in 300 runs, although `exited-waiter` tests it: the failure message matched no promise.

## Rules for a rollback of the controller

Each `rollback-` mutant fails its script. In 1,000 seeds of `random-rollbacks`, the simulator also killed five of the six, but four of those only after 900 runs, so the
command does not ask it to. The leader adopts a lost change before a stale seal can do harm, unless it hears no node that knows it.
