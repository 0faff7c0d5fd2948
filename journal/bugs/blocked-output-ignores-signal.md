# A command with a blocked output ignored its first SIGTERM

## Found by

An independent test of the command line, by a model.

## Symptom

`get` of a large value into a full pipe went on waiting.

## Cause

The signal cancels a context, which no write to the standard output observed.

## Fix

A write of a result that still blocks a second after the signal is abandoned, and the command fails.

## Test

`TestInterruptEndsACommandWhoseOutputIsBlocked`.

## Cost

A goroutine and a copy for each write. A slow reader can get a truncated result from an interrupted command.
