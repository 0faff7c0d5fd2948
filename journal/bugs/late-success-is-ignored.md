# The late success of a resent renewal was ignored

## Found by

An independent stress test, by a model, suspected it. A trace of each renewal under CPU starvation confirmed it.

## Symptom

One run lost 61 of 60,000 leases. In nine of ten sampled losses, a renewal had been resent after 3 to 5 s, and its second attempt was answered after the deadline.

## Cause

Probes and other writes can pass a write that waits for its commit, so the client took it as lost. It then discarded the first attempt's answer, and waited as long again.

## Fix

The success of a write's oldest unanswered attempt ends the call. A late failure is still ignored, because the next attempt can succeed.

## Test

`TestLeaseSurvivesCommitsThatTakeHalfOfItsTTL`, `TestSuccessOfASupersededAttemptEndsTheWrite`

## Cost

None.
