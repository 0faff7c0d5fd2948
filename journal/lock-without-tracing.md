# Containing the command of `lock` without tracing it

## The problem

0.4.0 [traced the command](lock-containment.md), so that the kernel would kill its descendants when the supervisor died. That changed commands in plain use:
[ignored signals interrupted their calls](bugs/ignored-signal-shortens-write.md), [a write to a closed pipe never returned](bugs/lock-hangs-on-broken-pipe.md), and
[PID 1 of a namespace could not crash](bugs/lock-hangs-on-crash-of-pid-1.md). The first hang came from our own repair of the interruptions.

The default must leave a command's system calls, signals and status alone, end every descendant with the lease, and need no privilege.

## Tracing cannot do that

We fixed both hangs, and then ran real programs with and without `lock`, as root and as `nobody`. A cell shows a result that differs from the one without `lock`.

| Program | Tracing, repaired | The filter, also in two nested locks |
|---|---|---|
| 16 Python threads that start children and write 1 MiB to slow pipes | 48 and 28 short writes of 240 | |
| `epoll_wait` while a child exits | Fails | |
| `strace`, `gdb`, LeakSanitizer | Fail | |
| `python3 ... \| head`, an abort of PID 1, Java with a subprocess, `make -j16`, `git gc`, `multiprocessing`, a robust mutex, a 32-bit program, 500 shells with background jobs | | |
| Signal masks, descriptors, limits and file owners | | `ulimit -x`, only if nested |

In tmux and unprivileged, the filter also passed an interactive shell, Ctrl-C, Ctrl-\\, Ctrl-Z, `bg` and `fg`.

The kernel discards an ignored signal only for an untraced thread. The thread that it wakes need not be the one that stops for the signal, so a tracer that does not stop every call cannot see the damage.

## Options

While `lock` or its supervisor lives, a traversal ends the descendants. The designs differ only if both are killed, or if a descendant may not be signalled.

| Design | What it leaves open | Built |
|---|---|---|
| Tracing | The table above, without any fault. A process with `CLONE_UNTRACED` until the next scan. | It stays as `trace`. |
| A PID namespace | Other PIDs, mounts and owners. A default container denies it. | It stays as `namespace`. |
| A socket pair for each descendant that a scan finds | Each process in its first 100 ms: a survivor in 31 of 32 kills of a forking shell | In 0.3.0 |
| The same, and a seccomp listener on `clone` and `execve` | The wait for the listener is interruptible, and `fork` then fails. dash printed "Cannot fork" in 1 of 900 runs. | [The filter](lock-containment/report-fork-and-exec.patch) |
| A socket pair for each process group, and a listener on `setsid` and `setpgid` | It has no race, but the first group includes the calling script, which it would kill. A separate group [breaks job control](lock-supervision.md). | No |
| Tracing that blocks the ignored signals | It must emulate every call that reads or sets a mask or an action. | No |
| **Socket pairs, and a listener on the calls with which a new process sets itself up** | See below. | `seccomp` |

## The design

**The kill.** Each descendant owns a socket pair with `O_ASYNC`, and SIGKILL as `F_SETSIG`. Only the supervisor has it open, so its exit kills the owner. At the deadline it closes the pairs, parents first.
That was too slow and not atomic, so [two pipes have replaced the pairs](lock-kill-switch.md).

**The report.** After a fork, glibc calls `set_robust_list` and musl `set_tid_address`. After an exec, both call `set_tid_address`, and every program on amd64 calls `arch_prctl(ARCH_SET_FS)`.
The filter makes these wait until the process has its pair. `EINTR` fails no program there: after an exec no handler exists, and glibc ignores the result after a fork. But the child then [loses the recovery of robust mutexes](bugs/signal-after-fork-disables-robust-mutex.md).
Without a supervisor the calls fail, and no program starts without `arch_prctl`. A scan every 100 ms finds the processes that make none of the calls. It also runs under `trace`.

**Other users.** Unless `lock` is root with `CAP_SYS_ADMIN`, the filter needs `no_new_privs`, so no descendant becomes another user. Tracing had that limit too. Root's sockets kill any user, even without `CAP_KILL`.

**Nested locks.** A process has one listener. An inner supervisor registers through a call of `set_robust_list` with an invalid length, gets an ID, and stores it in the starter's `RLIMIT_LOCKS`, which Linux does not enforce.
The outer one reads that limit at each report, and closes those pairs when the inner one exits. Following parents instead would miss a process that is orphaned before its report.

## What it leaves open

We sent SIGKILL to `lock` and both of its children at a random time, unprivileged.

| Command | Runs with a survivor |
|---|---|
| A shell that starts programs in new sessions without a pause | 0 of 100 |
| Python that forks every 10 ms, and executes nothing | 2 of 100 |
| The same without a pause | 97 of 100 |
| `unshare --pid --fork` | 3 of 3 |

A child whose report is unanswered gets `ENOSYS`, and runs on. PID 1 of a namespace ignores the socket's SIGKILL, which has no sender in a parent namespace. By the kernel's rule, which we did not run,
the sockets of a user namespace's root do not kill its other users. Tracing covers all three, so they are regressions. We accept them, because they take two simultaneous kills, while tracing lost output without a fault.
Keeping the listener open in the descendants would freeze such a child, but it would then hold the job's pipes for ever.

A second review found no way to close these. Once both are dead, only a kill that was prepared earlier can act, and a new child has no PID to prepare it for. We built none of the following:

| Option | Why it does not suffice |
|---|---|
| A process group as the owner of a pipe's reader | It includes new children atomically. But they are in the caller's group unless the command changes that. |
| A third process that keeps the listener, and kills whatever reports | `pkill -9 -f lock` and the like, which kill two processes, kill three too. A raw `clone` reports nothing. |
| `cgroup.kill` | No exit triggers it, and a default container has no writable cgroup. |
| A parent-death signal | A fork clears it. |

Only a PID namespace and a tracer are inherited and end with their process. Both remain as modes.

We ran no container runtime. A filter that denies `ptrace`, `unshare` and `mount` stood in for one. Where a filter denied `seccomp`, or killed for it, `lock` traced, with its message. Nothing ran on arm64, where no reported call is fatal.

## Cost

Seconds on three cores of a busy virtual machine, in three alternating runs:

| Workload | Without `lock` | 0.4.0 | The filter |
|---|---|---|---|
| 2,000 processes in turn | 1.73, 1.52, 1.34 | 3.18, 2.93, 2.75 | 2.01, 1.86, 1.92 |
| 5,000 threads in turn | 0.52, 0.52, 0.54 | 1.34, 1.50, 1.60 | 0.71, 0.72, 0.78 |
| 20,000 signals | 0.10, 0.10, 0.11 | 3.37, 3.21, 3.22 | 0.18, 0.18, 0.16 |
| 50 times `true` | 0.04, 0.05, 0.05 | 2.99, 3.14, 2.61 | 2.76, 3.03, 2.33 |

An idle supervisor takes 2.0% of a core instead of 1.2%, for its scans. It has two descriptors for each descendant.

## The unreliable tests

- A failed run of `internal/cli` once showed "the supervisor ended before the command did". Two passing tests kill the supervisor, and printed that message to the package's standard error, which `go test` shows when any test fails.
  That is the likely source, though the run's output is lost. The standard error of `lock` now goes to the log of its own test.
- `TestLockGroupEndsBeforeNextHolderIfSupervisorIsStoppedOrKilled` and `TestSignalDuringTheStartOfLockGivesItsStatus` passed 6 of 6 times with the race detector, ten tests at a time on three cores. Their earlier failures stay unexplained.
- Another test exposed [a real hang](bugs/stopped-monitor-hangs-lock.md).
