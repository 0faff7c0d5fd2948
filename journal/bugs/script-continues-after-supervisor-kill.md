# A script ran its next step after a kill of the supervisor

## Found by

An independent test, by a model, of [the containment without tracing](../lock-without-tracing.md).

## Symptom

In 21 of 120 rounds, `sleep 40; echo next-step >file` wrote the file. In one, the consumer of a pipeline took its producer's death for the end of the input. 0.4.0 did neither.

## Cause

The supervisor's exit closed the socket pairs one at a time, newest first. The command itself died earlier still, of its parent-death signal.

## Fix

The kernel [stops all descendants before it kills any](../lock-kill-switch.md), parents first. Under `seccomp` the command has no parent-death signal.

## Test

`TestNoDescendantReactsToTheDeathOfAnotherIfTheSupervisorIsKilled`.
