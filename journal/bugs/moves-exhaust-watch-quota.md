# After a node's restart, a client with many prefix watches got nothing from it

## Found by

An independent test of the Go client, by a model.

## Symptom

With 1,000 idle prefix watches on 512 partitions, events of the restarted node's partitions never arrived, and lists and locks
hung. No watch reported an error.

## Cause

The partitions moved back one at a time, and each move subscribed all prefixes again for that one partition. Subscriptions with
over 128 prefixes were never merged. So 1,000 × 170 prefixes exceeded the connection's limit of waiting requests, which lists and
locks share.

## Fix

The prefixes of moved partitions are subscribed at up to 2,000 a second, and the moves in between are joined. Subscriptions of any
size are merged if that halves their prefixes.

## Test

`TestPartitionsThatMoveOneByOneShareSubscriptions`

## Cost

During a series of moves, an idle prefix's first event in a moved partition can wait 0.5 ms for each watch of its client, and at
most 4 s.
