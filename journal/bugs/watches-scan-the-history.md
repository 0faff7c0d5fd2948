# After a failover, idle watches keep a busy partition down

## Found by

An independent test with a recorded history, by a model.

## Symptom

With 5,000 idle watches and 10,000 puts a second, a partition did not recover from one pause of its owner, and healthy owners were failed
over.

## Cause

Each poll scanned all events since its cursor, which is up to 2 s old after a failover. The scans delayed the next polls, whose cursors were
then older still.

## Fix

The first search of 16 complete blocks of the history sorts their events by name. Later searches find the blocks with a match by binary
search, and skip the others.

## Test

`TestRepeatedQueriesReadOnlyTheBlocksOfTheirKey` and `TestFilteredReaderMissesNoEventWhileTheLogIsTrimmed`.

## Cost

2 bytes for each event of a segment that has been searched, and its sort. Writes pay nothing.
