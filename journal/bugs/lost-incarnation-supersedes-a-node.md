# An incarnation that the controller had lost superseded the node's only process

## Found by

The simulator's `random-rollbacks`, in 3 of 3,000 seeds.

## Symptom

A node exited with "another process has registered as node". No answer was wrong.

## Cause

A leader issued an incarnation, which reached the node's peers but not the node's disk. After the rollback, the node registered before any peer had reported,
and got a lower one. A peer's message, or the controller's adoption of its record, then looked like a second process.

## Fix

A leader that raises a doubt first raises its revision to one from its wall clock: 2^32 for each second since 2026, which outruns the random skips of two elections a second.
Every later incarnation then exceeds the lost ones. The doubt of a bootstrap does not, so a cluster pays only after a power loss, a rollback or a recovery of its controller.

| Option | Objection |
|---|---|
| The node registers again at such a message | Two real processes hear of each other from their peers first, and would supersede each other without end. |
| A fixed, larger skip for each doubt | It fails in half of the rollbacks that also lose a doubt. |
| The node's clock as a floor of every incarnation | Every cluster pays the longer numbers. |

No safety rule depends on the clock.

**Open:** with a wrong clock, at cluster version 4, or after a rollback with the markers, the node still exits with status 1, and a supervisor restarts it.
It also can if a lost doubt is only seconds old, so that its skips are ahead of the clock. I had removed the tolerance of that exit from `random-rollbacks-with-disk-loss`, and two of its first 400 seeds showed this case.
A faster rate would exhaust 63 bits within years.

## Cost

Revisions and incarnations then take 9 bytes instead of 5: 8 more in each message between nodes, and about 16 for each copy in a report.

## Test

`TestNodeWhoseLostIncarnationOnlyItsPeersKnowKeepsRunning`, with and without a lost doubt. `TestNodeKeepsRunningIfARollbackWithoutADoubtLosesItsIncarnation` is an expected failure.

At commit `0453bb8f`, 3 of 4,975 new seeds of `random-rollbacks`, which also restores markers, ended with that exit: 92400363, 92501701 and 92600234.
None gave a wrong answer, nor did 4,875 of `random-rollbacks-with-disk-loss`, 4,925 of `random`, and 7,125 of the three other random scenarios.
