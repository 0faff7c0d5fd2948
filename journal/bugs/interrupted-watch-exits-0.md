# An interrupted `watch --count` exited 0

## Found by

An independent test of the command line, by a model.

## Symptom

`epochkv watch approval --count 1 && deploy` ran `deploy` on Ctrl-C or SIGTERM, without an event.

## Cause

An interruption is the normal end of a watch without `--count`, and the command treated both alike.

## Fix

With `--count`, an interruption exits 1, as it does in every other reading command.

## Test

`TestInterruptedWatchWithCountFails`.

## Cost

None.
