# A former owner serves after a rollback to images of version 4

## Found by

An independent test, by a model, on real processes.

## Symptom

The cluster is at version 5, and the controller returns to images from version 4. One member registers with an empty disk, and then reaches a former owner while neither reaches the controller.
The two serve a stale read and acknowledge a write, and an earlier acknowledged write is lost. If either reaches the controller, the former owner's report comes first, and nothing is lost (8 of 8 runs).

## Cause

The leader raises a [doubt](../doubt.md) only once a node shows version 5, which an empty one cannot. That node registers with the doubt 0, which the former owner's epoch has too, so its copy becomes `current`.

## Fix

The raise from version 4 to 5 raises a doubt, so every epoch of version 5 has another one than 0. A node that a controller with old images registers then becomes `current` in none of them, and no intact node answers its seals.
Two rules cover the seconds until a partition has that epoch, and until a lost raise is repeated:

- An owner whose node knows another doubt than its epoch has makes no copy `current`.
- A leader below version 5 does not take a node's doubt back.

The first two attempts had tried to change the registration, and had overlooked that the former owner's side can change instead:

| Option | Objection |
|---|---|
| An unproven leader of version 4 gives a restarted node another doubt than 0 | No epoch of version 4 can carry it, so after a power loss of all machines no copy would become `current`. |
| It holds a registration until every node has reported | One dead node then stops every restart in the last step of an upgrade, and it does nothing under a leader of 0.4.0. |

**Open:** an owner that is cut off before it learns of the raise, which needs its report of the last 2 s. That owner, the emptied member and the controller hold nothing of version 5.
They cannot tell this from a cluster that is still at version 4, where a member of 0.4.0 would skip a doubt.

## Cost

One epoch change for each partition at the end of an upgrade, 1 ms apart, with the same owner. Until then a restart beside an absent member waits. A move or split that has begun its epoch is abandoned.

## Test

`TestEmptiedMemberJoinsNoEpochOfVersion5AfterARollbackToVersion4`, `TestOwnerThatKnowsALaterDoubtMakesNoCopyCurrent` and `TestNodeKeepsItsDoubtUntilALostRaiseIsRepeated`.
`TestOwnerThatHasMissedTheRaiseToVersion5HasAnotherDoubtThanAnEmptiedMember` is an expected failure. The rules of `spec/rollback.pml` are unchanged: the new ones only withhold.
