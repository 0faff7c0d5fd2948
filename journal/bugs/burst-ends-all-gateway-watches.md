# One burst ended all HTTP and gRPC prefix watches of a node

## Found by

An independent test of the clients and connectors, by a model.

## Symptom

700 puts ended 978 of 1,000 watches with `OVERLOADED`, and in a second run all of them. About 350 fit [the pool of polls](busy-prefix-watches-exhaust-memory.md).

## Cause

An ended watch kept its share of the pool until its handler had closed it. By then the same notifications had reached all other watches.

## Fix

A watch that does not fit returns seven eighths of its share at once. The rest covers its positions until the close. The same burst now leaves 365 watches.

## Test

`TestWatchesThatExceedThePollLimitMakeRoomForTheOthers`

## Cost

None.
