# `lock` did not run a script without `#!`

## Found by

An independent test, by a model.

## Symptom

It exited with 126, although shells, `env` and `nohup` run such a file.

## Cause

The starter called `execve`, without the fallback of `execvp`.

## Fix

After `ENOEXEC` it passes the file to `/bin/sh`.

## Test

`TestLockRunsAScriptWithoutAnInterpreterLine`.
