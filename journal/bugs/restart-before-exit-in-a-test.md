# A test restarted a node before its killed process had exited

## Found by

A run of `.ci/run test` on a busy machine.

## Symptom

`TestAcceptedLossKeepsTheSurvivingCopyAndReusesNoToken` failed now and then. The restarted node exited with "data directory ... in use by another process".

## Cause

The test sent SIGKILL, and started the node again a few milliseconds later. A process holds its lock until its last thread has run its exit.

## Fix

The test calls `killServer`, which now waits until the process is gone, or is a zombie without further threads.

## Test

The same test, with the node at idle priority on a busy core. Before the fix, the node found its directory in use in 6 of 6 runs. After it, 6 of 6 runs pass.

## Cost

None.

## What failed

`killServer` as it was: at least 3 of 4 such runs failed. It waited until `/proc` listed no descriptor, but the kernel detaches a thread's descriptors before it closes them.
The other tests that restart a server used that wait too.
