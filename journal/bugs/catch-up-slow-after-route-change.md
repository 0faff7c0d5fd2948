# A catch-up took a minute after its path had become longer

## Found by

An independent test of [the catch-up's rate](../zone-at-a-packet-limit.md), by a model.

## Symptom

The round trip between idle nodes rose from under 1 ms to 66 ms. A replica that had missed 4 MB then needed 60 s, against 4 s with release 0.4.0.

## Cause

A link's base round trip rose by only 0.5 ms a second. Until it was half of the new delay, that counted as a standing queue, which keeps the rate at its minimum.

## Fix

A delay that has varied by under an eighth for 3 s joins the base. The windows already recognized a longer path in that way, and the two now share the code.
The original case then took 8.5 s. One run of [a zone's loss and return at a packet limit](../zone-at-a-packet-limit.md#the-set-up) still failed no call, and its longest wait was 2.7 s.

**Jitter on a short path is open.** With 2 ms and up to 30 ms more each way, the same catch-up took 66 s. The few round trips of an interval then look like a queue that comes and goes.
Telling them apart needs an experiment: a queue responds to the rate, and jitter does not. We did not build that, because each probe overloads survivors that are at their packet limit.

## Test

`TestLongerPathLimitsTheCatchUpOnlyForSeconds`, and the expected failure `TestCatchUpSpeedsUpOnShortIdlePathsWithJitter`.
