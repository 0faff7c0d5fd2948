# A spare segment took the reserve of a full disk

## Found by

The simulator: 2 of 300 seeds of `TestNodesRecoverFromFullDisks`.

## Symptom

A node with 4 KB of data had no room for its last snapshot, so it never compacted its log. It later exited, and could not start.

## Cause

New segments took the space of the freed reserve. The log chose a spare's size when it queued the job, and learned of the full disk only at the
node's next tick, although its own write may have freed the reserve. The reduced size was also a fixed 1 MiB, which reduced nothing with the simulator's segments.

## Fix

The log marks the space as low before it frees the reserve, and the job checks that before each of its writes. The reduced size is 1/32 of a
segment, which is still 1 MiB by default.

## Test

`TestQueuedSpareLeavesTheSpaceOfFreeSpace`. `TestNodesRecoverFromFullDisks` passes 1,200 seeds with running nodes, and 400 with restarted ones.

## Cost

None.

## What failed

Nothing.
