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
