# A stalled replica is never replaced beside two silent members

## Found by

An independent test of the controller, by a model.

## Symptom

With the owner and a replica cut from the controller only, the other replica's stalled disk caused no repair. Writes continued, and none was lost,
but `status` said "not serving: too few current copies". Release 0.2.0 does the same.

## Cause

From the code: no member passes `canLead`, and `isCut` takes two silent nodes to be cut from each other.

## Fix

None: the bug is open.

## Test

`TestStalledReplicaIsReplacedBesideTwoSilentMembers`, an expected failure.

## What failed

Making `isCut` false for two silent members that the third reaches changed neither result: no member passes `canLead`, and `isCurrent` counts no silent replica.
An activation needs the new owner's report, and the only member that reports cannot write. Nor does any report show whether the two others reach each other,
so `status` could only guess. A fix needs nodes to relay their peers' reports.

## Outcome

No member could have reported a new epoch, so no rule of the controller could end this. Nodes now [report through a peer](../health-view.md). The model nodes have no such path, so the test is now `TestStalledReplicaIsReplacedIfBothOtherMembersAreCutFromTheController`, on real nodes in the simulator. For the first 15 to 20 s, `status` still says that the partition does not serve.
