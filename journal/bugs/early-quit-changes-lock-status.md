# An early SIGQUIT gave `lock` another exit status

## Found by

The project's own tests. An independent test, by a model, added SIGUSR1 and SIGALRM.

## Symptom

Of 200 SIGQUITs to the job in its first 60 ms, 120 gave status 2 or 126, mostly with a stack trace. Of 200 SIGUSR1s, 29 were dropped, and the command ran.

## Cause

Each of the four processes has the runtime's handlers until it catches these signals, after the initialization of all packages.

## Fix

A package with few imports is initialized after 2 ms, and restores the default actions until then. If a subprocess fails while `lock` has a signal to forward, `lock` reports that signal.
No SIGUSR1 is now dropped, and 7 of 200 SIGQUITs give status 2. Those arrive before any of our code runs.

That window cannot be closed from Go. The runtime installs its handlers before the first package is initialized, and unblocks both signals, so a mask from the parent does not help the subprocesses either.
It would take another entry point, which `go install` does not link, or a launcher in another language. The command never starts in that window.

## Test

`TestQuitSignalThatKillsAStartingSubprocessSetsTheStatus`, `TestQuitSignalThatEndsTheRuntimeOfASubprocessSetsTheStatus`. `TestQuitSignalInTheFirstMillisecondsGivesItsStatus` is an expected failure.
