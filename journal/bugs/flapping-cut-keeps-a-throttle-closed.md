# A flapping cut kept a throttle closed

## Found by

Seed 2732 of `TestSuccessiveCutsDelayNoCallForLong`, which fails at `8c25929`.

## Symptom

Under successive one-way cuts, a Go client sent no read for 10.4 s, although its path worked half of the time.

## Cause

The owner had asked for a pause of 20 ms, probably [without a cause](pause-outlasts-network-delay.md). Each batch left the throttle during a cut, and was not sent, because the owner was suspected.
The throttle still waited 1 s for its response, which ended in the next cut.

## Fix

The [first response of a silent owner](throttle-outlasts-overload.md) ends that wait. Enabled only from the start of those cuts, it lowers that seed's wait from 10.6 s to 1.4 s.
The outcome of a probe now ends it too, which lowers the longest wait of the new test's first 400 seeds from 5.1 s to 4.4 s.

## Test

`TestFlappingCutKeepsNoThrottleClosed` replays the seed's cuts with a constant pause. Without both rules, a third of its seeds wait 7.1 s.
`TestSuccessiveCutsDelayNoCallForLong` passed 4,800 seeds.

## Cost

None.

## What failed

A wait of 250 ms instead of 1 s raised the longest wait to 5.7 s. A test of the client alone did not show the bug.
