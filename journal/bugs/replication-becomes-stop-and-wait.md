# Under load, replication became stop-and-wait

## Found by

The scenarios `cpu-starvation` and `renewal-overload`. An independent test under load, by a model, found the cause.

## Symptom

Commits took 3 to 8 s, and up to half of the leases ended. A repair never ended on a disk whose writes took a second.

## Cause

After 200 ms without an acknowledgement, an owner sent no entry until the follower had acknowledged all. Without CPU time every round trip exceeds that.

## Fix

After that time the owner sends an empty append, which reveals a loss, and keeps streaming within its window.

## Test

`TestOwnerKeepsStreamingToASlowReplica`, `TestRepairEndsOnALearnerWhoseWritesTakeASecond`. `TestOwnerResendsLostEntriesWithoutAFurtherWrite` covers the loss.

## Cost

None.
