# A background `lock` died of Ctrl-C

## Found by

An independent test of the command line, by a model.

## Symptom

`nohup epochkv lock job -- COMMAND &` in a script ended on Ctrl-C, which the command alone survives.

## Cause

A shell starts background jobs with SIGINT and SIGQUIT ignored. `lock` caught both, so its command got the default action.

## Fix

`lock` and its subprocesses keep an inherited ignored SIGINT ignored. Go hides the inherited state of SIGQUIT, so that follows SIGINT.

## Test

`TestBackgroundLockAndItsCommandIgnoreTerminalSignals`.

## Cost

`kill -INT` no longer ends a script's background `lock`; SIGTERM does.
