# `watch --count -o json` ended without a cursor

## Found by

An independent test of the command line, by a model.

## Symptom

If the batch had further events, the output had no cursor, so a loop of such commands could not resume.

## Cause

Only the end of a batch had a cursor.

## Fix

The last event gets the batch's cursor, with the partitions of the unprinted events rewound to its version. No cursor can divide a version, so JSON
output includes the remaining events of a transaction.

## Test

`TestWatchWithCountPrintsACursorThatResumesIt`, `TestRewoundCursorPrecedesTheUnreadEventsOfBothChildren`.

## Cost

JSON output can exceed `--count` by those events.

## What failed

Rewinding only the last printed key's partition skipped events if that had split since the batch arrived.
