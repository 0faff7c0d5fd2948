# A seal awaited a node whose address its owner never learned

## Found by

The simulator's `random-sessions`, in seed 92305512 at commit `0453bb8f`, one of 2,425.

## Symptom

A partition's first epoch was superseded every 2 s without end, although every awaited node ran.

## Cause

Three targets with other members had been superseded, and a power loss had raised a doubt. The seal followed their pending records to a member of the first, and in doubt needed its reply.
The leader sends a new owner the nodes of the pending epochs that reports show. But the nodes that had stored the first epoch had restarted as no participants, and so no longer reported that partition.

## Fix

The leader also sends the members of every target since the last activation, which its record lists.

My first guess was that the owner had forgotten a removal at its restart. Loading the stored removals changed nothing: I had taken the node for another.

## Test

`TestNewOwnerLearnsTheMembersOfASupersededTargetThatNoReportShows`. That seed passes.
