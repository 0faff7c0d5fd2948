# `lock` lost a signal that reached its group while the command started

## Found by

An independent test of the command line, by a model.

## Symptom

3 to 12% of the Ctrl-Cs during a start had no effect, and the command ran to its end with status 0.

## Cause

The signal monitor was in the group before the command, so `lock` assumed that the command had received the signal too.

## Fix

The supervisor reports the start. Signals wait for that report, and whatever the monitor has received before it is forwarded.

## Test

`TestGroupSignalBeforeTheCommandExistsIsForwarded`.

## Cost

A signal in the command's first milliseconds can arrive twice.
