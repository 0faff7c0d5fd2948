# Under `lock`, an ignored signal shortened a write

## Found by

An independent test of the containment, by a model.

## Symptom

`python3 -u` printed 1,000,000 bytes to a slow pipe while a child of it exited. The reader got 65,537 bytes, and the exit status was 0.
Release 0.3.0 delivered all of them. In the same situation, `epoll_wait` and a `recv` with `SO_RCVTIMEO` fail with `EINTR`.

## Cause

The kernel discards an ignored signal when it is sent, unless the target is traced. It then wakes the thread, so a write that has
copied some bytes returns their count. Unbuffered Python, like any program that has no handler and expects no short write, drops the rest.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Make the PID namespace the default | It changes PIDs, mounts and file owners for every command, [also silently](../lock-containment.md). |
| Block those signals in the tracee | The tracer does not see a later `sigaction`, so a handler would never run. |
| Restart calls that fail with `EINTR` | Their timeouts would start again, so frequent signals would stop an event loop's timers. |
| **Let the tracee write the remainder** | It edits registers, so each architecture needs its own code. |

## Fix

At the stop for an ignored signal, the supervisor checks whether the thread has just returned from a short `write` or `sendto`. It then
repeats the call for the remainder, stops the thread at its exit, and restores the registers with the sum as the result.
Any other stop in between restores them too, so a handled signal still ends the write.

Writes of 3 MiB, under up to a few thousand ignored signals a second. No run had a wrong byte, also with handled signals among them.

| Writing threads | Buffers | Short writes before | After |
|---|---|---|---|
| 1 | 15 | 245 | 0 |
| 4 | 60 | 380 | 75 |

## Several threads

A child's SIGCHLD is sent to the whole process. The kernel wakes one thread, whose write returns early. If another thread takes the signal first, the woken one has no stop,
and the supervisor never sees its write. The supervisor itself makes that likely: it reaps a child, which sends the signal, and then resumes a stopped thread, which looks for signals.

[An attempt](../lock-containment/wait-for-shared-signals.patch) resumes no thread while a SIGCHLD is pending for its process, for up to 20 ms. Each Python thread starts a child and then
writes 1 MiB to a slow pipe, 15 times. These are the short writes in three alternating runs:

| Threads | Writes | Without the wait | With it |
|---|---|---|---|
| 4 | 60 | 3, 4, 2 | 0, 0, 1 |
| 16 | 240 | 10, 6, 6 | 1, 1, 0 |

That supports the cause, but is no fix. A running thread also looks for signals when it changes its mask, as around each `vfork`, and the supervisor cannot hold that one.
The wait also costs its whole 20 ms whenever only the stopped thread can take the signal. It was not kept.

The kernel discards an ignored signal only for an untraced thread, and `PTRACE_O_EXITKILL` needs a traced one. A tracer is sure to see a short write only if it stops the thread
at the end of each call, and a seccomp filter that selects the writes cannot be removed, and needs `no_new_privs` or root. Neither was built.
`--containment namespace` has no such signals.

## Still open under `trace`

- `EINTR`, other calls such as `writev`, and architectures other than amd64.
- Several threads, as above.

## Tests

`TestOnlyAHandledSignalShortensAWrite`. `TestIgnoredSignalDoesNotInterruptATracedReadWithATimeout` is an expected failure.

## Outcome

The default [no longer traces](../lock-without-tracing.md), and has neither short writes nor `EINTR`: `TestIgnoredSignalDoesNotInterruptAReadWithATimeout`.
