# Waiting watchers get `HISTORY_LOST` for one large write

## Found by

An independent test of the store, by a model.

## Symptom

One put of 256 KiB gave over 4,000 of 5,000 waiting watchers `HISTORY_LOST`.

## Cause

Woken watchers are answered from the history, 2 MiB at a time. An event above the history's budget was dropped after 250 ms, whoever still
needed it.

## Fix

The history keeps the events above the cursor of the oldest woken watcher, up to 64 MiB beyond its budget, and for 5 s after that watcher's
response.

## Test

`TestWokenWatcherKeepsItsEventBeyondTheHistoryLimit`.

## Cost

That memory.

## What failed

Keeping the events only until the last response was produced still lost 700 to 3,000 watchers. Their responses waited in buffers beyond the
poll's deadline, so their clients polled again.
