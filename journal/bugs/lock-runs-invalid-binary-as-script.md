# `lock` ran an invalid binary as a shell script

## Found by

An independent test, by a model, of [the containment without tracing](../lock-without-tracing.md).

## Symptom

A file of zeros gave status 0 and no message. A binary of another architecture gave 2, and a truncated one 127. bash and 0.4.0 give 126.

## Cause

[The fallback for scripts without `#!`](lock-rejects-script-without-interpreter.md) passed every file to `/bin/sh` after `ENOEXEC`, as `execvp` does.

## Fix

Like a shell, the starter first rejects a file with an ELF header, or with a NUL in its first line.

## Test

`TestLockDoesNotRunAnInvalidBinaryAsAScript`.
