# An expired Pipeline renewal applied after a cut without a retransmission

## Found by

An independent test of the gateway, by a model.

## Symptom

The renewal overwrote a later write after a cut of 6 s that followed another cut, or one of 1.35 s that removed the node's route.

## Cause

Only a retransmission timeout counted as a cut. The first cut had raised that timeout to 5 to 11 s. Without a route, TCP uses its probe timer instead.

## Fix

Output without an acknowledgement for 500 ms and two round trips counts too, and so does a probe at an open window.

## Test

`TestUnacknowledgedOutputTimesOutWithoutARetransmission`, `TestFailedSendCountsAsARetransmissionTimeout`.

## Cost

After such a delay, a renewal with a value can fail with "try again".
