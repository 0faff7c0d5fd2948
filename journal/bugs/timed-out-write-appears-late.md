# A timed-out write appears after another client's read

## Found by

The project's own documents. A review by a model reproduced it.

## Symptom

`epochkv put` reported an unknown outcome, another client read the old value, and the kernel's retransmission then applied the write.

## Cause

The write was still in the network. A reader cannot know of it, and the owner cannot know that its caller has given up.

## Fix

None, because no promise is broken. A write with an unknown outcome has not returned, so it may take effect at any later moment: the history
is linearizable, and each read shows all of the write or none of it. Only a deadline on the owner's clock could exclude the delay, and
safety depends on no clock. A caller that needs a decision calls `Resolve`, which the Go client does by itself before its next operation on
the key.

## Test

`TestUnknownWriteResolvesToWhatReadsShow` and `TestDelayedFirstAttemptFindsTheOutcomeOfARetryOrResolve` check the promise.

## Cost

None.
