# Killing all descendants of `lock` with one system call

## The problem

[The containment without tracing](lock-without-tracing.md) gave each descendant a socket pair. Closing them one at a time was [too slow on a busy machine](bugs/busy-descendants-outlive-lease.md),
let [one process react to the death of another](bugs/script-continues-after-supervisor-kill.md), and [ran out of descriptors](bugs/descriptor-limit-leaves-survivors.md).

## The kill

A pipe has one list of all its readers with `O_ASYNC`, and each reader has its own owner and signal. If the pipe has no writer, closing any reader signals the owners of all others, in one loop in the kernel.
The supervisor has two such pipes, for SIGSTOP and for SIGKILL. At the deadline it opens and closes one more reader of each, without a mutex. Its exit has the same effect, and readers without an owner at both ends of
each block of descriptors make that independent of the direction in which the kernel closes them. Each nested lock has two more pipes. An inner supervisor asks the outer one to trigger those, because its own scans lag.

With `namespace` the supervisor calls `kill(-1)` instead of waiting for its own exit. With `trace` it ends the tracing thread first, as 0.4.0 did.

| Rejected | Reason |
|---|---|
| A pipe with a writer, whose close is the trigger | An exit that closes the readers first signals nobody. Before Linux 5.6, closing any reader is a trigger anyway. |
| Only SIGKILL, parents first | The consumer of a pipeline is no parent of its producer. |
| The pipes before the end of the tracing thread | The scans had not found every worker yet, and 1 of 5 rounds overlapped. |
| A timer in the kernel that needs no CPU for the supervisor | We found none that an unprivileged process in a container can aim at many processes. For one process there is [a TCP timer](#a-timer-for-each-process). |
| `trace` as the default again | It loses output without any fault, and with a TTL of 2 s its kill is no earlier. |

## The wait for the CPU

The fast kill alone still overlapped in 1 of 7 rounds, because the supervisor woke late. Three measures address that:

- It asks for the shortest time slice, which Linux 6.12 grants to anyone. It then runs sooner after it wakes.
- Scans and traversals pause every 0.2 ms, so that they leave no debt of a whole timer tick.
- Once SIGTERM is due, the kill is earlier by twice the longest delay that the supervisor has had since the last renewal. It never precedes that point, so a busy machine ends no command whose lease is being renewed.

The workload is that of [the bug](bugs/busy-descendants-outlive-lease.md), on a shared virtual machine. The time is that of the last work after the next command's start, so a negative one is safe.

| Version | Mode | Rounds with an overlap | Range in ms |
|---|---|---|---|
| 0.4.0 | `trace` | 3 of 6 | -277 to 185 |
| 0.4.0 | `none` | 2 of 6 | -383 to 447 |
| Socket pairs | `seccomp` | 3 of 5 | -453 to 1,499 |
| The pipes alone | `seccomp` | 1 of 7 | -460 to 59 |
| With the pauses | `seccomp` | 1 of 7 | -567 to 501 |
| With the pauses and the short slice | `seccomp` | 0 of 7 | -543 to -371 |
| With the earlier kill | `seccomp` | 0 of 7 | -704 to -355 |
| With the earlier kill, by one delay | `trace` | 1 of 8 | -703 to 767 |
| With all three | `none` | 1 of 5 | -665 to 328 |
| With all three, by one delay | `none` | 4 of 8 | -352 to 434 |
| **Final: all three** | `seccomp` | 0 of 14 | -720 to -329 |
| | `trace` | 0 of 16 | -675 to -197 |
| | `namespace` | 0 of 5 | -675 to -541 |
| **Final: only the earlier kill** | `none` | 0 of 8 | -1,119 to -72 |

`none` omits the first two measures: its kill is a traversal, which they prolong. With 1,000 workers and the default TTL, one round of `seccomp` ended 1.9 s early; 0.4.0 had 2.3 to 3.1 s in three. The samples are small.

## A timer for each process

A socket that connects to a full backlog on the loopback interface fails after its `TCP_USER_TIMEOUT`. With `O_ASYNC` and `F_SETSIG`, the kernel's timer then kills its owner, and no thread of the supervisor has to run.
In a trial with one idle process, a timeout of 1.5 s killed it after 1.516 s. After a change to 2.7 s, it was 2.719 s.

We did not build on it. A socket has one owner, so each renewal needs a call for each descendant, from the process that lacks CPU time. If it is late, some workers die although the lease is renewed, and others can react.
The connection attempt also ends after its last retransmission, and needs a loopback interface without a firewall. A descendant that the starved supervisor has not yet seen would have no timer.
So a supervisor without CPU time still kills nothing, like one on a frozen machine, and only a check of the token covers both.

## Costs

- A supervisor that has waited for a tenth of the TTL sends SIGKILL without SIGTERM.
- A systemd unit with `SystemCallFilter=~@resources` must permit `sched_setattr`.
- Another process that opens and closes the pipes through `/proc/PID/task/TID/fd` [kills the command](bugs/opening-supervisor-descriptors-kills-command.md). Listing them, as `lsof` does, opens nothing.
- If the supervisor is killed, each reader's close signals the remaining ones again. That is quadratic, but follows the kill. An ordinary exit clears `O_ASYNC` first.
- 2,000 processes in turn took 2.25 and 2.45 s instead of 2.04 and 2.18 s with the socket pairs.

## The tests

The change of the default had removed `trace` from most tests, and the tests had asked the product whether the machine permits a filter, so a broken filter would have skipped them.
Package `lockexectest` now asks the kernel, and repeats the tests of the supervisor under `trace`.
