# A controller member that returned to its earlier directory lost commits

## Found by

The project's own journal; reproduced by a model's review.

## Symptom

A member ran on another directory for a while, and returned to its first, whose marker was still valid. A committed split disappeared. With an exclusion in the map, an acknowledged write did.

## Cause

A marker proves that its directory has all that was written to it, but not that the member ran nowhere else.

## Fix

Each start without a valid marker raises the member's *generation*, which the members that it fences, or its witness, store before they reply.
Every message carries all known generations. A start with a valid marker first hears from enough voters to meet one of those members: 1 of 3, or 2 of 5.
If it hears of a higher generation, it recovers. `spec/controller.pml` checks this under `OLD_MARKER`.

A backup of a directory together with its marker, from the member's present generation, is still not detected: it equals a process that has crashed.
`TestDirectoryThatIsRestoredWithItsMarkerLosesNoCommit` is the expected failure.

## Test

`TestMemberThatRanElsewhereRecoversDespiteItsMarker`, `TestMemberThatResumedElsewhereWithAWitnessRecoversDespiteItsMarker`.

## Cost

One round trip after a crash. In a group of five, a member that reaches only the leader needs [a relay](restarted-follower-needs-a-second-peer.md). New fields in the state and the messages, which earlier releases ignore.

## Outcome

A restore together with the marker still loses Raft commits, since it equals a crash. It no longer loses a write or starts a second owner: the leader
[takes the lost changes from the nodes](../controller-recovery.md). `TestDirectoryThatIsRestoredWithItsMarkerLosesNoCommit` asked for the impossible, and the simulator's
`restored-controller-marker` and a test of the member that has the lost commits replace it.
