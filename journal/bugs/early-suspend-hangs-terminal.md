# A Ctrl-Z during the start of `lock` hung the terminal

## Found by

An independent test of the containment, by a model.

## Symptom

The shell printed no prompt, and Ctrl-C had no effect. With SIGTSTP at a random time in the first 70 ms, `lock` did not stop in
6 of 150 runs, and in 4 of 150 with release 0.3.0.

## Cause

The signal stopped a subprocess between `vfork` and `exec`. The thread that had started it could not stop, so the shell's `wait` never returned.

## Fix

A subprocess starts with SIGTSTP blocked, and unblocks it in its main function. `lock` then stopped in 400 of 400 runs.

## Still open

A SIGQUIT in the same interval reaches the Go runtime before the program can catch it. The runtime prints its stacks and exits with 2.
`lock` then exited with 126 or 2 in 18 of 40 runs. No fix was tried: the runtime neither keeps that signal blocked nor inherits it as ignored.

## Tests

`TestSuspendSignalIsBlockedInAStartingSubprocessButNotInTheCommand`. `TestQuitSignalThatKillsAStartingSubprocessSetsTheStatus` is an expected failure.
