# A learner that could not catch up limited the writes for a second

## Found by

The simulator: 20 of 313 seeds of `too-slow-learner`.

## Symptom

The owner rejected about 110 writes for a learner with a sixth of their rate. Below a quarter, it should limit nothing.

## Cause

That learner acknowledges a window in two of three seconds. The moving average of [its rate](../slow-learner.md) starts at the first sample, so two such seconds
overstated the rate by half, and two sufficed for a limit.

## Fix

A limit needs three consecutive seconds.

## Test

`TestTwoWindowsOfATooSlowFollowerLimitNoWrites`. `too-slow-learner` passes 350 seeds, those included, and `slow-learner` passes 200.

## Cost

A limit starts a second later. The move of `verify --scenario slow-learner --short` takes 10 to 14 s, against 8 to 11 s.

## What failed

Starting the average at 0 was rejected on paper: it would limit the writes for a learner that is fast enough.
