# A silent replica that is cut from its silent owner is never replaced

## Found by

An independent test of the controller, by a model.

## Symptom

With the owner and a replica cut from the controller and from each other, no repair began in 85 s, although `status` announced one after 30 s.
Writes continued on two copies, and none was lost. Release 0.2.0 does the same.

## Cause

`isRepairBlockedBySilence` finds no missing member: the third member reaches both others, and neither of those can report their cut.

## Fix

None: the bug is open.

## Test

`TestSilentReplicaThatIsCutFromItsSilentOwnerIsReplaced`, an expected failure.

## What failed

Counting a silent replica as missing also failed over from two silent members that reach each other, which `TestSilentOwnerStaysBesideAWorkingReplica` rejects.
The controller gets the same reports in both cases. A fix needs the third member to pass on its peers' views of each other.

## Outcome

No report showed this cut, so no rule of the controller could end it. Nodes now [report through a peer](../health-view.md). The model nodes have no such path, so the test is now `TestReplicaThatIsCutFromItsOwnerIsReplacedIfBothAreCutFromTheController`, on real nodes in the simulator.
