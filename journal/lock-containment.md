# Letting the kernel end the descendants of `lock`'s command

Tracing is [no longer the default](lock-without-tracing.md).

## The problem

[The supervisor](lock-supervision.md) ended the descendants with signals. That fails if it is dead, or may not signal them.
0.3.0 [searched every 100 ms](bugs/command-outlives-stopped-supervisor.md) and gave each descendant a socket pair that killed it at
the supervisor's exit. We killed `lock` and its children at a random time in the first 120 ms of a command that keeps forking.
A descendant survived in 31 of the 32 runs in which the command had started.

## Options

Linux has two mechanisms that kill a whole tree when one process dies, whatever the users are: the exit of a PID namespace's
first process, and the exit of a tracer that has set `PTRACE_O_EXITKILL`. A cgroup needs a surviving process to write `cgroup.kill`.
The plan was the namespace, with tracing as its fallback. We built both, and ran the same session in tmux with each, as root and
as an unprivileged user. The result reversed the order.

| | Tracing | PID namespace |
|---|---|---|
| Survivors in the test above | 0 of 108 | 0 of 97 |
| Prompts, Ctrl-C, Ctrl-Z, `fg`, `bg`, an interactive shell, three nested locks | Work | Work |
| `ps ax` | All processes | Only the command's |
| `kill` of a process outside, as in reloading a daemon | Works | "No such process" |
| The command's `$$` | Unique on the machine | 19 in both runs, so `/tmp/name.$$` and PID files collide |
| A mount that root's command makes below a private mount | Visible outside | Lost |
| Owner of `/etc/passwd`, unprivileged | `root` | `nobody` |
| A setuid program, unprivileged | No privilege; `lock` says so | No privilege |
| `strace` as the command | Fails | Works |
| Default Docker container, Ubuntu's restricted user namespaces (from their documentation; not run) | Permitted | Denied |

Seconds on two cores of a busy virtual machine, in three alternating runs:

| Workload | 0.3.0 | Tracing | PID namespace |
|---|---|---|---|
| 50 times `lock k -- true` | 2.93, 2.56, 1.98 | 3.29, 2.92, 3.05 | 2.88, 2.97, 2.87 |
| 2,000 processes in turn | 2.77, 2.23, 1.86 | 4.49, 5.31, 4.22 | 1.97, 2.02, 1.84 |
| 5,000 threads in turn | 3.28, 1.30, 1.09 | 1.95, 3.33, 3.11 | 1.01, 0.98, 1.03 |
| 20,000 signals | 0.46, 0.31, 0.29 | 3.23, 2.69, 2.78 | 0.31, 0.32, 0.30 |
| SHA-256 of 300 MB from a pipe | 1.59, 1.57, 1.50 | 1.58, 1.40, 1.56 | 1.60, 1.54, 1.49 |

Commands under a lock are deployments, migrations and backups. They signal daemons, write PID files, mount snapshots and check
owners, and a namespace changes those results silently. Tracing costs time, and excludes debuggers, which fail loudly. So tracing is
the default. The namespace serves debuggers, and systems that deny `ptrace`; `lock` prints a message when it falls back to it.

Where both are denied, and outside Linux, `lock` refuses unless `--containment none` is given. Being a container's PID 1 is no
exception: with `lock` stopped and its supervisor killed, or with a descendant of another user, nothing would act in time.

## The design

**A starter.** Go cannot run code between fork and exec. `PTRACE_TRACEME`, which it offers, does not support `PTRACE_LISTEN`, and job
control needs that. Detaching a stopped command to seize it leaves an interval in which `fg` lets it run untraced. So the supervisor
starts this executable again, seizes it, and only then tells it what to execute. That costs one more start of the runtime.

The starter also ends [the bug with prompts](bugs/lock-prompt-fails-in-pid-namespace.md). Every process now inherits the job's
group, which needs no ID, and the supervisor leaves it while the starter waits.

**The kill is a thread's exit.** A tracer is a thread. At the deadline that thread exits, the kernel sends SIGKILL to all tracees at
once, and the supervisor remains to reap them. The traversal stays for other signals, for `none`, and for a process that was created
with `CLONE_UNTRACED`. Such a process is the one kind that survives if both `lock` and its supervisor are killed.

**Nested locks.** A thread has one tracer. The outer supervisor detaches from an inner starter, which executes nothing until the
inner supervisor has seized it. That supervisor is itself traced, so the kills cascade. An inner `lock` of 0.3.0, or one with `none`, stays traced.

**Orphans.** As PID 1, `lock` reaps every child but its own two, also while it waits in the queue. A `wait4` for any child would
take the statuses that `os/exec` waits for.

## What lost

A [blocking `wait4`](lock-containment/blocking-wait.patch) in the tracer, instead of waiting for SIGCHLD, took 2.50, 3.02 and 2.79 s
for the processes against 3.80, 3.62 and 3.77 s, and 1.80, 2.15 and 2.37 s for the signals against 3.13, 3.23 and 3.18 s. But only a
child's event wakes that call, and the supervisor cannot cause one if it may not signal the command. The patch is a measurement only.

## Limits

`wait4` scans all tracees, so a command takes about 10 s longer to start 10,000 threads that all stay alive. Its kill was still 387 to
401 ms before the next holder, with a TTL of 1 s. A traced process also receives the signals that it ignores, which
[truncated the output of `python -u`](bugs/ignored-signal-shortens-write.md), and still causes `EINTR`. A stopped supervisor delays forks and signals by up to a hundredth of the TTL.

## A wrong guess

`TestLockGroupEndsBeforeNextHolderIfSupervisorIsStoppedOrKilled` had failed once under `nohup`, and its output was not kept. We
suspected that a command's exit before the supervisor's `setsid` orphaned the test's process group, which would send SIGHUP to the
stopped `lock`. But 0.3.0 caused no hangup in 600 runs, half of them under load, or with `setsid` delayed by 300 ms. The test passed 8 of 8
times under `nohup` and load, before and after this change. The cause is unknown. `setsid` now precedes the command.
