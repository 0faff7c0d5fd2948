# `lock` and its supervisor crashed at a process limit

## Found by

An independent test of the clients, by a model.

## Symptom

When the command's own workers reached `ulimit -u`, 15 of 20 runs ended with `pthread_create failed`. With `lock` stopped, the supervisor crashed before its SIGKILL in 8 of 30, and the workers ran beside the next holder.

## Cause

The Go runtime starts threads on demand, and aborts if it cannot.

## Fix

Both processes limit themselves to two running threads, and start twelve before the command exists.

## Test

`TestSupervisorHasItsThreadsBeforeTheCommandStarts`. A real process limit counts all of a user's processes and exempts root, so no test of the repository sets one.

## Cost

About 15 more threads count toward the command's limit.
