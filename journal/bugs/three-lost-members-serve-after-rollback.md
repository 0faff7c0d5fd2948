# Three lost members can serve again after a rollback of the controller

## Found by

[The project's own journal](../doubt.md#not-covered), and then the simulator.

## Symptom

All three members of a partition were declared lost, and the loss was accepted on new nodes. The controller returns to earlier images, and the three start with their disks before a later node reports. They serve their old copies.

## Cause

The declarations are only on the disks that have lost them, and on nodes that are absent.

## Fix

**Open: no fix exists.** Take the moment at which the controller's images are made, and let A, B and C lose power.

1. The controller loses power too. All six machines return.
2. The operator adds D, E and F, declares A, B and C lost, and accepts the loss. Writes are acknowledged. D, E and F stop, the controller returns to its images, and A, B and C return.

The six processes have the same disks and receive the same messages in both, and none has heard of D, E or F. So they serve in both, or in neither. The first is a power loss of all machines, all of which have returned, and must serve.
Waiting for every registered node does not tell them apart. Nor does a clock, since a power loss can last for any time. `--lost` cannot write to the three disks, because it is for nodes that do not answer.

## Test

`TestThreeLostMembersDoNotServeAfterARollback` is an expected failure. `TestPowerLossOfAllMachinesServesOnceAllMembersReturn` is the first history.
