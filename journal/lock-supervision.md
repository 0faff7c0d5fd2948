# Supervising a locked command

## The problem

In 0.1.0, `epochkv lock` ran its command in a new process group, and a watchdog killed that group. An outside check ran
`lock K -- timeout 60 JOB`. `timeout` makes its own group, so the job wrote 60 times after the next holder had started, while
`lock` said that it was terminated.

The checks had not overlooked the escape: they accepted it. The manual said that a daemon escapes, and the audit used `setsid`
as its negative control. No test used an ordinary wrapper that does the same. The message followed a `kill` whose effect nothing checked.

The separate group also broke job control, for which no automated test had a terminal. A terminal has one foreground group. If the
command had it, a pager in the same pipeline was stopped, and Ctrl-C missed the calling script. If not, a prompt on `/dev/tty`
stopped the command while `lock` went on renewing.

## Containing the descendants

Only the last option was built. [The kernel has since taken over the kill](lock-containment.md).

| Option | Verdict |
|---|---|
| A cgroup and `cgroup.kill` | Atomic, but needs root or a delegated subtree. |
| A PID namespace | Needs root or a user namespace, which changes the IDs that the command sees and disables setuid programs. |
| `lock` as the subreaper | Does nothing while `lock` is stopped, or after it is killed. |
| A subreaper between `lock` and the command, which knows the deadline | Chosen. It needs no privilege. |

The supervisor walks `/proc/PID/task/*/children`, kills parents first, and repeats until `wait4` returns `ECHILD`. That error is
the proof: a subreaper without children has no descendants. Only then does `lock` release the lease or say "terminated". After 5 s
it names the survivors instead, which was tried by hand with a `lock` that lacked `CAP_KILL` and a command of another user.

`lock` is a subreaper too, and cleans up if the supervisor is killed. It spares the children that it had before, which a shell can leave it
through `exec`. If both are killed together, the parent-death signal ends only the command. So the supervisor's
name contains neither `epochkv` nor the command.

## One job, one process group

The command now stays in `lock`'s group. The alternative was to pass the terminal back and forth on each SIGTTIN, which cannot
serve a program that ignores that signal. Sharing the group had three consequences.

**The supervisor needs its own session.** A group of its own protects it from a SIGSTOP or SIGKILL of the job. But as a parent in
another group of the same session, it would keep the job's group from being orphaned. Under cron the command's exit would then
orphan the group, and if `lock` were stopped, the kernel would send SIGHUP to the calling script. So the supervisor calls `setsid`
once the command has started. A group leader may not, so it starts in the signal monitor's first group.

**A signal could arrive twice**, from the terminal and forwarded by `lock`, and many programs abort their cleanup at a second Ctrl-C. Go
does not expose a signal's sender. Dropping SIGINT whenever `lock` is in the foreground would lose `kill -INT`. So a signal monitor
sits in the group: a signal that it has also received is forwarded only to descendants outside the group. Of 200 SIGINTs, sent
alternately to `lock` and to its group, the command received 200. A preempted handler in the monitor can still cause a duplicate.

**`lock` must die of SIGINT** after a Ctrl-C. bash continues a script if its child exits normally, even with status 130.

A first version also kept an inherited ignored SIGINT ignored, like SIGHUP under `nohup`. Its test failed because the supervisor
had reinstalled the handler. It was then dropped, not repaired: scripts start background commands with SIGINT ignored, and
`lock ... & kill -INT $!` works in 0.1.0. [That was a bug](bugs/background-lock-dies-of-interrupt.md).

## Revocation

A holder learned of a revocation at its next renewal, which with `--ttl 1h` is 15 minutes later. `lock` now watches its key. It waits
250 ms before the kill, because the command's last step may be to release its own lease; 20 of 20 such commands kept their exit status.
From the start of `lease revoke` to the exit of `lock` took 279 ms.

## Cost

`lock K -- true` took a median of 39 ms against 35 ms, in 100 alternating runs on a busy machine. The two subprocesses start in
parallel. Each has 20 MB resident, including the binary's shared pages.

## The inherited token

Every flag can come from a variable, so `EPOCHKV_TOKEN` became the `--token` of a nested `lease release` of any key. Tokens
are log indexes of one partition, and in a young cluster they are often equal. `put` had avoided that by naming its flag `--lease-token`,
and no test nested a `lease` command. Renaming the variable would break every user, so `lock` also exports its key and cluster, and the
token applies only there. It sets no other variable that names a flag.

## The Kubernetes lock

`kubernetes.Lock` made each write conditional on the last version that it had read. client-go's release reads the record, but decides
by an older one whether it leads, so a deposed leader erased its successor's record with the right version. The existing test's
deposed leader had a closed client, and never got that far. The lock now remembers the holder with the version. It rejects the release
of another holder's record, and a takeover before that version has been seen for its lease duration. The first rejection is
`Forbidden`, because client-go repeats a release after `Conflict` without a delay.
