# A client kept the routes of a split that the controller had lost

## Found by

A review of the fix for nodes in [epoch-records.md](../epoch-records.md#what-the-simulator-found).

## Symptom

The client got no answer for the keys of that partition. No answer was wrong.

## Cause

A route cache never replaces two children by their parent. A node in that state reports the split, but a client cannot be trusted to cause one.

## Fix

A client whose requests for a child have been redirected without a route for 3 s forgets the routes under that root, and looks them up again.

Its lists and watches then still waited for the children's routes. In the Go client, two siblings now merge into their parent once the cache has an ancestor, if they are at the same position.
Children that have never served always are. The merge is the inverse of a split, so it needs no proof of the loss: with a cache that is only outdated, the parent splits again.

We considered reading each child from its parent, with a filter by hash. That needs no equal positions, but its cursors would name partitions that do not exist, and could not be resumed.
A cursor that a program saves in the 3 s before the merge has that fault too, and its watch is rejected as invalid.

## Test

`TestClientThatAloneKnowsALostSplitIsServed`, `TestListAndWatchReturnFromALostSplit`, `TestListReturnsFromALostSplit`, `TestWatchReturnsToTheParentOfALostSplit` and `TestWatchReturnsFromALostSplit`
