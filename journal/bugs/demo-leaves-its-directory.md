# `demo | head` left its temporary directory

## Found by

An independent test of the command line, by a model.

## Symptom

The directory stayed in `$TMPDIR`.

## Cause

SIGPIPE ended the process before its cleanup.

## Fix

`demo` and `dev` catch SIGPIPE, and treat a failed output like an interrupt.

## Test

`TestDemoRemovesItsDirectoryIfItsOutputIsClosed`.

## Cost

None.
