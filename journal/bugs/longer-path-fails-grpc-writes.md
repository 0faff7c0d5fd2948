# Occasional gRPC writes failed after the round trip had grown

## Found by

An independent test of [the gateway's probes](../abandoned-writes.md), by a model.

## Symptom

After a change from 2 to 220 ms, 8 of 8 puts with a deadline of 1 s failed. None does in 0.2.0.

## Cause

The round trip was the kernel's minimum of 300 s, so each answer to a ping looked too old, and a write needed four.

## Fix

The estimate is at least the smoothed round trip, less half its deviation and the delay of an acknowledgement. One slow sample does not raise that.

## Test

`TestRoundTripFollowsALongerPathButNoSingleSample`.

## Cost

Lasting congestion now counts as round trip, up to 400 ms, in the bound on an unseen cancellation.

## What failed

The first of the 8 puts still fails. Until several samples agree, a longer path looks like the backlog of a cut.
