# A command's timeout was reported as a cluster that does not run

## Found by

`TestControllerIsRecoveredFromTheNodesDisks`, about once in 100 runs on busy cores.

## Symptom

`controller recover --timeout 500ms` ended with "is the cluster running?", and without the advice to repeat it, although a member had just answered.

## Cause

The deadline passed between two polls, so the next one tried no address. The command took that for addresses without a listener.

## Fix

After its deadline, a call reports the timeout.

## Test

`TestCallAfterItsDeadlineReportsTheTimeoutAndNoMissingListener`.
