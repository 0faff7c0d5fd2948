# `lock` forwarded no signal to a hidden descendant

## Found by

An independent test, by a model.

## Symptom

With `/proc` mounted with `hidepid=2`, a non-dumpable grandchild of an unprivileged `lock` got no SIGTERM. No release has this bug.

## Cause

The [check against reused PIDs](lock-kills-process-with-reused-pid.md) could not read the process's `stat`, and then accepted only direct children.

## Fix

A process that exists but is hidden is accepted if a verified descendant lists it as a child, after its pidfd has been opened. The children of a hidden process cannot be listed, as before.

## Test

`TestGrandchildIsVerifiedThroughItsParent` covers that search. The mount needs root, so only the finder's script has run with it.
