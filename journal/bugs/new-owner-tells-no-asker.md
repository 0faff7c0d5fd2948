# A session that was closed after its partition's change of owner kept its keys for 15 s

## Found by

[A test on real processes](../sessions-on-real-processes.md), by a model.

## Symptom

The keys were free after 14 s, and not half a second. The guide was first changed to allow that.

## Cause

The list of askers belongs to one epoch's owner. The next owner told nobody of the end, and the askers waited for their next question.

## Fix

Every node that has sent or seen a question watches the partition's epoch, and a change makes the askers ask again: see [the design](../asking-once-for-each-session.md).

## Test

`TestSessionClosedAfterAChangeOfOwnerFreesItsKeyAtOnce`, for a move, a failover and a split, with and without the whole map.
