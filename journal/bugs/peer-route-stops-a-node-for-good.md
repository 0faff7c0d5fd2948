# A peer's route with a lost incarnation stopped a node for good

## Found by

The simulator: `random-rollbacks-with-disk-loss`.

## Symptom

After a rollback of the controller, a node with an old disk exited with "another process has registered", after which a supervisor does not restart it. It had no second process.

## Cause

A peer passed on a route with the node's record from the lost history, whose incarnation was higher. The node took it for the present controller's.

## Fix

The node's own record in a peer's route counts as that peer's account, like the incarnation in its messages. The node still exits, but may start again.

## Test

`TestIncarnationInAPeersRouteDoesNotStopANodeForGood`.

A [delayed registration](delayed-registration-applies-twice.md) ended in the same exit.
