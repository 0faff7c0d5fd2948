# A new owner's fetches saturated or reset the link between the survivors

## Found by

An independent test of replication, by a model.

## Symptom

A failover to a lagging replica took 16 to 60 s at 300 Mbit/s, and sent ten times the missed data. With 80 partitions, one message exceeded the frame limit at each try.

## Cause

A fetch was repeated every 50 ms, and each repetition was answered in full. The replies reserved no space in their message.

## Fix

A fetch is repeated only after its source has echoed a message that was sent after the timeout. Replies count toward the size of their message, and share a window of 8 MiB for each peer.

## Test

`TestFetchIsNotRepeatedWhileItsReplyIsOnTheLink`, `TestFetchRepliesOfManyPartitionsShareAWindow`.

## Cost

A fetch that is lost, or that waits for the disk, is repeated up to 100 ms later.
