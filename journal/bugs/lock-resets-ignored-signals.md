# `lock` reset ignored signals

## Found by

An independent test, by a model.

## Symptom

With SIGPIPE ignored, as in a systemd service, a command that wrote to a closed pipe died with status 141.

## Cause

Go's runtime installs its handlers before any of our code runs, and an exec resets a handler to the default.

## Fix

Only SIGPIPE is fixed. The runtime applies its inherited action if it arrives on a thread without a goroutine. So `lock` sends it to the runtime's monitor thread, sees whether it is delivered, and has the starter ignore it if not.

The runtime keeps all inherited actions in a variable. [Reading that](../lock-containment/read-runtime-signal-state.patch) failed: the linker rejects references to it, also from assembly.
A constructor in C would need cgo, which the releases do not use. The parent's ignored signals are no substitute, because systemd and Python change them between fork and exec.

[A probe with a fork](../lock-containment/probe-ignored-signals.patch) works. After `signal.Ignore`, the runtime's handler applies the inherited action, so a child that reinstalls it and signals itself survives only if the signal was ignored.
It was right for seven signals, with three or none of them ignored, and took 0.4 ms for each. We rejected it, because every run would pay for a rare case that has a workaround:

- `signal.Ignore` must run in `lock` itself, since a forked child can deadlock in the runtime. A SIGTERM before the next system call is then lost.
- Each run would have children that die of SIGQUIT and SIGABRT, which auditing reports as crashes.
- It depends on undocumented behavior, and cannot tell anything about SIGCHLD.

## Test

`TestCommandInheritsAnIgnoredSignal`. `TestCommandInheritsAnIgnoredUserSignal` is an expected failure.
