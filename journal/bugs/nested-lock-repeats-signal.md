# A nested `lock` delivered a signal twice

## Found by

An independent test of the command line, by a model.

## Symptom

The command got one SIGTERM twice in 1 of 15 runs, and always if it had its own process group.

## Cause

The outer supervisor signalled every descendant, and the inner `lock` forwarded its own signal too.

## Fix

Only SIGKILL, and a signal that a nested `lock` ignores, descend into its subprocesses, which are recognized by name.

## Test

`TestNestedLockDeliversASignalOnce`, `TestSignalThatANestedLockIgnoresReachesItsCommand`.

## Cost

The command of a stopped inner `lock` gets the signal only when that resumes. SIGKILL is not delayed.
