# The owner of a hot key passed for a straggler

## Found by

The simulator's `slow-node-starved`, with seed 1, after an unrelated change had shifted its timing.

## Symptom

A flood of reads on one key made the controller hand over two other partitions of its owner, with the reason "is slow".

## Cause

A saturated node is a straggler only if it receives at most 1.25 times the mean load of the nodes with room. But its windows bound what it receives, and its two replicas served the key too.
The owner reported 911 requests a second, the replicas 1,208 and 1,275, and the others 392 to 459. The limit was so 934.

## Fix

The limit follows the median of the nodes with room, which gives 574. With four nodes or fewer, the replicas still decide it.

## Test

`TestOwnerOfAHotKeyWithBusyReplicasIsNoStraggler`. The scenario shows the bug only if a report falls below the limit, which none of seeds 2 to 8 has.
