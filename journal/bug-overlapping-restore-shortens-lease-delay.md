# An overlapping restore shortened the lease delay

## Found by

An independent test of the operator's tools, by a model.

## Symptom

`restore --lease-delay 10m` and a `restore` without that flag ran together, and both succeeded. The delay became 3 s, and a lease was granted 5 s into a hold of 600 s.

## Cause

The command checked the phase only at its start. The controller took each later completion for an operator's change of the delay.

## Fix

A command that found the restore awaited sets `keeps_longer_delay`, and the controller then never lowers the delay. The command prints the resulting one.
A completion by a command of 0.2.0 equals its deliberate change, so it can still lower the delay. So can any below cluster version 3, since a controller of 0.2.0 rejects the field.

## Test

`TestOverlappingRestoreKeepsTheLongerLeaseDelay`.

## Cost

One field in an administrative call.
