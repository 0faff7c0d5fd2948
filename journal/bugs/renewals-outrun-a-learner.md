# A repair never ends if renewals outrun the new copy's disk

## Found by

The project's own [journal](../slow-learner.md).

## Symptom

Renewals write 96 KiB/s, and the only possible learner stores 64 KiB/s. The repair is abandoned and planned again every 20 s.

## Cause

The owner limits other writes for a learner, but not renewals.

## Fix

None. A member must store every entry, so this disk can hold a current copy only while a third of the renewals are rejected, also after the repair.
The holders would lose leases that the two remaining copies can serve. With a faster node, the controller's next plan uses that one.

## Test

`TestRepairEndsOnASlowLearner`, an expected failure.

## Cost

The partition keeps two copies until the load falls or a faster node is added.

## What failed

Applying the limit to renewals too did not end the repair in 4 of 4 seeds. The entries that accumulate during the snapshot take the learner over 2 s
in one write, so it reports a stalled disk, and the controller abandons the plan.

## Outcome

Fixed by [credits](../catch-up-credits.md). The learner bounds each of its writes, so it reports no stall, and renewals count toward the limit while their lease has over half of its TTL left. The test passes.
