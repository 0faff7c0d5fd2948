# An incarnation that the controller had lost superseded the node's only process

## Found by

The simulator's `random-rollbacks`, in 3 of 3,000 seeds.

## Symptom

A node exited with "another process has registered as node". No answer was wrong.

## Cause

A leader issued an incarnation, which reached the node's peers but not the node's disk. After the rollback, the node registered before any peer had reported,
and got a lower one. A peer's message, or the controller's adoption of its record, then looked like a second process.

## Fix

None: the bug is open. A restart on every such message would let two real processes supersede each other without end. The node would have to ask the controller,
which alone knows whether it has issued that incarnation.

## Test

`TestNodeWhoseLostIncarnationOnlyItsPeersKnowKeepsRunning`, an expected failure.

## Outcome

The node still exits, but with status 1 instead of 6 if only a peer knows the later incarnation, so that a supervisor restarts it. A registration that the controller has
itself received still stops it for good, which ends any alternation of two real processes.

The node's wall clock as a floor of its incarnation would avoid the exit. It would add about four bytes to each incarnation and revision in every message and report, so I did not build it.
