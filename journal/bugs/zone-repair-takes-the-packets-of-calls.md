# Calls failed while a zone was down

## Found by

The runs of release 0.4.0 on 48 machines, by a model.

## Symptom

1.3% of the calls failed, from 35 s after a zone's loss until it had caught up again. The survivors were near their limit of packets.

## Cause

The zone's repair, which begins after 30 s, yielded only to a lack of CPU time. It filled its senders' links. They were marked as slow, and their partitions overloaded the other survivors.

## Fix

Catch-up has a rate that follows the queue on the node's links, and a survivor hands over no partition for being slow while the zone is away. On twelve nodes no call has failed since while the zone was down.
The last three runs had none in the return either, but **that stays open** where the survivors have under a tenth of their packets to spare. [zone-at-a-packet-limit.md](../zone-at-a-packet-limit.md) has the runs.

## Test

`catch_up_rate_test.go`, `TestSlowSurvivorOfAZoneKeepsItsPartitionsUntilTheZoneHasCaughtUp` and `TestIdleNodesMakeNoBusyNodeAnOutlier`. The simulator does not count a message's packets, so none shows the whole case.
