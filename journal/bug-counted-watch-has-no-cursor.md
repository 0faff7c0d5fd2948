# `watch --count -o json` ended without a cursor

## Found by

An independent test of the command line, by a model.

## Symptom

If the batch had further events, the output had no cursor, so a loop of such commands could not resume.

## Cause

Only the end of a batch had a cursor.

## Fix

The last event gets the batch's cursor, with its partition rewound to the event's version. No cursor can divide a version, so JSON
output includes the remaining events of a transaction.

## Test

`TestWatchWithCountPrintsACursorThatResumesIt`.

## Cost

JSON output can exceed `--count` by those events.
