# After an overload, a renewal ended as unknown long before its timeout

## Found by

The project's [own audit](../independent-audit.md).

## Symptom

A renewal ended after 0.4 s, during a handover, with "the partition no longer stores the outcome".

## Cause

To save a probe, a renewal used a seen version of up to 20 s for 30 s after an overload. Its outcome could then expire while it
still had time to retry.

## Fix

It uses an older seen version only if the outcome is kept until the call's deadline. That always holds for a handle with the
default TTL.

## Test

`TestSeenVersionOfARenewalUnderOverloadOutlastsItsTimeout`

## Cost

Under overload, a renewal with the default timeout probes after 12 s without an answer, instead of 20 s.
