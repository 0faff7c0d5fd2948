# The resolution of a failed transaction ended a valid handle

## Found by

An independent test of the clients, by a model.

## Symptom

A transaction whose last key was a lease's failed a condition on another key, and timed out. The handle then reported a loss and
stopped renewing, although its token was current.

## Cause

The RESOLVE names the last key, and its replayed failure describes the key of the false condition. The client applied the one's
state to the other.

## Fix

A failure that a RESOLVE replays says nothing about a handle.

## Test

`TestResolvedFailureLeavesTheHandle`

## Cost

None.
