# A flipped bit in an append changed a replica, or stopped it at every start

## Found by

An independent test of the core, by a model.

## Symptom

A proxy flipped one bit on a plaintext link. The replica stored a value that nobody wrote, or an entry that it could not apply, and then never started again.

## Cause

Entries had no checksum between nodes, and replay treated an invalid entry as fatal.

## Fix

Appends and fetch replies have a checksum, which earlier releases ignore and omit. A start that meets an invalid entry saves the state before it as a snapshot, and marks the copy partial, as after damage to the log. It does not discard the copy, because all three can have that entry.

## Test

`TestAppendWithAFlippedBitIsRejected`, `TestNodeStartsWithAnEntryThatItCannotApply`.

## Cost

5 bytes and one hash for each append. Acknowledgements, seals and relayed calls still rely on TCP's checksum, or on TLS.
