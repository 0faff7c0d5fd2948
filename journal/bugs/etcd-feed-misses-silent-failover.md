# The etcd feed missed the failover of a silent owner

## Found by

An independent test, by a model.

## Symptom

After a pause of a namespace's owner, puts succeeded again within 0.5 s, but their events came after up to 5 s. A compaction in that time canceled the watches. Release 0.4.0 has it too.

## Cause

The feed's client has only long polls, and suspected no node before the end of their wait.

## Fix

During a namespace's long poll, the client pings an owner that has been silent for 400 ms, and doubts the route once that node is suspected. It costs a listener at most 2.5 pings a second for each node that owns a watched namespace. Other long polls are unchanged, because there can be one for each worker.

A hint from the listener's other client would not help a listener that has only watches. A periodic read would cost a request for each namespace.

## Test

`TestNamespacePollFollowsTheFailoverOfASilentOwner`, `TestNamespacePollsShareThePingsOfTheirOwner`.
