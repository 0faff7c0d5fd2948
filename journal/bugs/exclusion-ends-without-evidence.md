# An exclusion ended just before the failover that needed it

## Found by

An independent test of the controller, by a model.

## Symptom

A partition waited for an absent node although its exclusion had been confirmed. Either the replica had restarted while the owner was dead, or the owner failed within 2 s of the replica's last report.

## Cause

`hasReturned` took the absence of a complaint for health. A dead owner sends none, an old report has none, and a new process takes its peers to be reachable.

## Fix

An exclusion ends only on a report that names the partition's present revision. Either the owner shows the replica in sync, or the replica
has reported for 1 s that it is current and reaches the owner. The second covers an owner that is cut off from the controller.
The seal is unchanged: the model lets an exclusion end at any time.

## Test

`TestReturnOfAReplicaEndsNoExclusionWhileTheOwnerIsDead`, `TestEarlierReportOfAReplicaEndsNoExclusion`.

## Cost

A returning replica counts in quorums once it has caught up and that is reported, and no longer as soon as it is reachable.
