# `restore --lease-delay` reported success after the delay had ended

## Found by

An independent test of the operator's tools, by a model.

## Symptom

The command printed a delay of an hour and exited 0, and a lease was granted 3 s later.

## Cause

Only the command checked the phase, one call earlier. The controller stored the new delay in any phase.

## Fix

The controller rejects a longer delay once the phase is complete. A repetition of the same request still succeeds.

## Test

`TestLeaseDelayEndsNoSoonerAndDespiteLeaderRestarts`.

## Cost

None.
