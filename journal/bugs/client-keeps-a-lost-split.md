# A client kept the routes of a split that the controller had lost

## Found by

A review of the fix for nodes in [epoch-records.md](../epoch-records.md#what-the-simulator-found).

## Symptom

The client got no answer for the keys of that partition. No answer was wrong.

## Cause

A route cache never replaces two children by their parent. A node in that state reports the split, but a client cannot be trusted to cause one.

## Fix

None: the bug is open. The client could drop the children for a parent with a higher epoch, but its watches and lists have cursors for each child.

## Test

`TestClientThatAloneKnowsALostSplitIsServed`, an expected failure.

## Outcome

A client whose requests for a child have been redirected without a route for 3 s forgets the routes under that root, and looks them up again. The test passes.
A list or a watch that it has started on the lost children is not moved to the parent, and must be started again. `TestWatchReturnsToTheParentOfALostSplit` is the expected failure for the watch.
