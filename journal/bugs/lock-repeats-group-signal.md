# `lock` delivered a Ctrl-C twice, and dropped the next signal

## Found by

An independent test, by a model.

## Symptom

With two nested locks, up to 51 of 600 signals to the group arrived twice. As many of the following signals to `lock` alone were lost.

## Cause

`lock` asks its signal monitor with a second signal whether the group has received the first. Two threads could take one each, and report them in the wrong order. The unit test knew that, and retried.

## Fix

Each thread must answer, twice: after the first round the signal is no longer pending, and after the second its handler has returned. Reading blocked signals would be simpler, but the runtime unblocks SIGINT and SIGTERM in every thread.

## Test

`TestSignalMonitorReportsGroupSignalOnce` no longer retries, and failed in round 19 of 1,000 before. None of 600 signals is now repeated or lost, with one lock or two.
