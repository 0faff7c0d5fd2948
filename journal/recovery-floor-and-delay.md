# One version floor and one lease delay for restores and accepted losses

## The problem

Release 0.3.0 had two relative jumps: a restore rounded the backup's version up to a multiple of 2^48, and an accepted loss added
2^40 to the version that the controller knew. Each was right only if its base knew of every earlier jump. An ancestor's backup
does not ([the bug](bugs/tokens-fall-after-second-restore.md)), nor does a controller after a rollback. Three patches had made the controller
learn of jumps sooner: a call, a request flag, and a pair of fields in reports and map updates.

The manual also admitted two holders: after `accept-loss`, which had no delay, and after a restore, whose default delay was the
longest TTL *in the backup*.

Two suspicions were reproduced on processes of 0.3.0. After a rollback of the controller, a second `accept-loss` issued token 1099511627778
again. And when another command completed an interrupted `restore --also-replaces`, the cluster had one predecessor, not two.

The options below were compared by reasoning. Only the chosen ones were built.

## The floor

| Option | Objection |
|---|---|
| Larger relative jumps | Two restores of one file start from the same base, whatever is added. |
| A random floor | Unique, but not higher, and fencing needs order. |
| Time in nanoseconds | Passes 2^53, where tokens stop being exact in JSON and in floating-point columns. |
| Time in microseconds above 2^52 (chosen) | Needs a clock. |

[An earlier entry](backup.md) rejected time alone, because it had to outrun the 2^40 of an accepted loss. That objection ends once an accepted loss
uses the same floor. The offset of 2^52 passes what 0.3.0 has issued. Counting from 1970, not from 2027, costs 57 of 142 years,
and removes the case of a clock before the origin.

**Whose clock.** The command's machine is often a laptop, and the controller's leader is one machine. The first proposal was the
median of the controller's members, but a controller can have one member, and its members exchange no wall time. Every cluster has
three nodes, which read the wall clock already and report each second. The latest agreeing clock is taken, not the median, so
one right clock among them is enough not to fall short.

A clock in the future is as harmful as one in the past: it is the *next* restore that then lowers the tokens. So the command's
clock must agree in both directions. The known versions stay, but only as a reason to refuse.

**What cannot be shown.** A file is the same whether or not a later cluster was raised with `--above-version`, or by clocks that were all
wrong alike. The command warns when the flag passes the clock. Format 4 keeps 0.3.0's rounding away from the new versions.

## The delay's length

| Option | Objection |
|---|---|
| The longest known TTL | A lease in the missing writes can be longer. This was the bug. |
| A bound that the cluster records before it grants a longer TTL | A backup predates the record, and a rolled-back controller has lost it. It also puts the controller into an acquisition. |
| A maximum TTL that is fixed at bootstrap | Existing clusters would get 7 days. And no server knows the duration of a Kubernetes term, which is inside a value. |
| 7 days by default | Sound for leases, but an outage that nobody has chosen. |
| No default (chosen) | One more required flag, and scripts must change. |

## Where the delay lives

The controller timed the restore's delay as a phase of the whole cluster. A phase for each partition would have had to survive
splits, rollbacks and a controller that is rebuilt from the nodes. In the partition's own log it has all that for nothing, and a
clock that already never runs fast. So the restore's delay moved there too. The controller keeps only the longest stated value, for
overlapping commands, and a few lines that end a delay which 0.3.0 began.

Shortening was a repetition of `restore`, which the controller could not tell from an overlapping one. It is now its own operation.

## Wrong guesses

- **Only grants must wait.** A surviving copy can hold a lease that the lost writes had released or expired. Its old holder could renew it,
  or repeat its acquisition under an idempotency key, beside the lost holder. Renewals therefore wait too.
- **Handoffs cannot happen.** That holds for a backup, which has no waiters, but not for a surviving copy. Counting every waiter as expired
  reuses the bounded removal of expired waiters. Keeping the queue would have needed a lock that has waiters and no holder.
- **A superseded attempt to accept a loss can keep its floor.** A controller that is rolled back to that attempt repeats it, after the first has
  served. Each attempt now takes a new floor. Since a repeated floor adds nothing, the rule against a second jump could go.
- **Two clocks should be the minimum.** With two of three nodes down, `restore` then failed before it had recorded its delay, with a
  message about clocks. One node and the command are two machines.
- The first `lost-lease` scenario failed in 17 of 30 seeds, with the lost token itself: the cut ended before the dead owner's connection had,
  and it delivered the "lost" entries. The survivor now loses power as well.

## Checks

The models in `spec/` leave out accepted losses and restores, so none changed. The simulator's `lost-lease` loses a grant, and then
adds splits, power losses and restarts. It has five mutants, in `mutants_recovery.go`.

On real processes, a return to the first backup after two restores and an accepted loss under 0.3.0 went from token 5.7e14 to 6.3e15.
A delay of 14 s ended after 16 s, with a split and a kill of every process in it. One of 15 s ended after 16 s, with an emptied
controller and `controller recover`. Wrong clocks were tested only against the controller's model nodes.
